# Runs the command $1 in its own process group and reports its exit status on stderr, after the
# marker $2. Kills that group when this script is terminated or killed, or when the JVM ends.
#
# The script outlives the command because the JVM closes a child's pipes when the child exits, which
# would silently drop what a background process of the command writes later.
set -m
sh -c "$1" <&0 &
command_pid=$!
exec <&- >&-
(
  while kill -0 $$ && kill -0 $PPID; do sleep 1; done
  kill -KILL -- "-$command_pid"
) 2>/dev/null &
watchdog_pid=$!
set +m
exec 3>&2 2>/dev/null
trap 'kill -KILL -- "-$command_pid" "-$watchdog_pid"' EXIT
wait "$command_pid"
printf '\n%s%d\n' "$2" $? >&3
wait "$watchdog_pid"
