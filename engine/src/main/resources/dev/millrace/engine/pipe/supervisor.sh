# Runs the command $1 in its own process group and reports its exit status and that group on
# stderr, after the marker $2. Kills the group when this script is terminated or killed, or when the
# JVM ends.
#
# The script outlives the command because the JVM closes a child's pipes when the child exits, which
# would silently drop what a background process of the command writes later. It also keeps stdin
# open, so that the JVM can find unread input.

# A shell ignores a failure before the last stage of a pipeline, which would lose records. Unlike
# pipefail, this accepts a stage that SIGPIPE ended because the next one, such as head, had finished.
check_pipeline='
set -- $? "${PIPESTATUS[@]}"
for status in "${@:1:$#-1}"; do
  (( status == 0 || (status == 141 && $1 == 0) )) || exit "$status"
done'

# The same check for the last pipeline of each subshell and function in $1. It reports a failure
# through this script's stderr and changes no status, so the command takes no other branch. It skips
# sourced files and substitutions, such as $(grep x | wc -l), whose trace prefix is one level deeper.
install_traps='
millrace_marker=$2 millrace_pid= millrace_base_trace= millrace_trace=
millrace_check() {
  local status
  [[ $millrace_trace == "$millrace_base_trace" && $1 == 0 && ${!#} == 0 ]] || return 0
  [[ ${BASH_SOURCE[1]-${BASH_SOURCE-}} == "${BASH_SOURCE-}" ]] || return 0
  case $BASH_COMMAND in exit\ * | return\ *) return 0 ;; esac
  for status; do
    (( status == 0 || status == 141 )) ||
      printf "\n%s%d %d\n" "$millrace_marker" "$status" $$ >>"/proc/$PPID/fd/3"
  done
}
millrace_action="millrace_check \$? \"\${PIPESTATUS[@]}\""
millrace_enter_shell() {
  millrace_pid=$BASHPID
  millrace_trace=$(set +x; exec 2>&1; unset BASH_XTRACEFD; PS4=+; set -x; :)
  [[ $millrace_base_trace ]] || millrace_base_trace=$millrace_trace
  [[ $BASHPID == "$$" ]] || trap "$millrace_action" EXIT
}
set -T --
trap "$millrace_action" RETURN
trap "[[ \$BASHPID == \"\$millrace_pid\" ]] || millrace_enter_shell \"\$_\"" DEBUG'

set -m
if [[ $1 == *'|'* && $1 == *[{\(]* ]]; then
  "$BASH" -c 'eval "$1"; :; '"$1$check_pipeline" bash "$install_traps" "$2" <&0 &
else
  "$BASH" -c "$1$check_pipeline" bash <&0 &
fi
command_pid=$!
exec >&-
(
  while kill -0 $$ && kill -0 $PPID; do sleep 1; done
  kill -KILL -- "-$command_pid"
) 2>/dev/null &
watchdog_pid=$!
set +m
exec 3>&2 2>/dev/null
trap 'kill -KILL -- "-$command_pid" "-$watchdog_pid"' EXIT
wait "$command_pid"
printf '\n%s%d %d\n' "$2" $? "$command_pid" >&3
exec 3>&-
wait "$watchdog_pid"
