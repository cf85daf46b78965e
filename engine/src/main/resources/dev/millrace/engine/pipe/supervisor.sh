# Runs the command $1 in its own process group and reports its exit status on stderr, after the
# marker $2. Kills that group when this script is terminated or killed, or when the JVM ends.
#
# The script outlives the command because the JVM closes a child's pipes when the child exits, which
# would silently drop what a background process of the command writes later.

# A shell ignores a failure before the last stage of a pipeline, which would lose records. Unlike
# pipefail, this accepts a stage that SIGPIPE ended because the next one, such as head, had finished.
check_pipeline='
set -- $? "${PIPESTATUS[@]}"
for status in "${@:1:$#-1}"; do
  (( status == 0 || (status == 141 && $1 == 0) )) || exit "$status"
done'

set -m
"$BASH" -c "$1$check_pipeline" bash <&0 &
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
