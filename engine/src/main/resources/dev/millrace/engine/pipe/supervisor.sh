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

# Extends that check into the subshells and functions of the last pipeline, and changes no status
# before the end. Each shell counts its simple commands. A subshell or function that hides a failure
# records it with its caller's count, by which the caller knows whether it was in its last pipeline.
# Sourced files are skipped, and so are substitutions, whose trace prefix is one level deeper.
install_traps='
millrace_file=$PWD.failures-$$ millrace_pid= millrace_count=0 millrace_step=1 millrace_previous=
millrace_base_trace= millrace_trace= millrace_arguments="\$? \"\${PIPESTATUS[@]}\""
millrace_find_failure() {
  local IFS=" " status count writer_pid
  millrace_failure=0
  [[ $1 == 0 && ${!#} == 0 ]] || return 0
  for status; do (( status == 0 || status == 141 )) || millrace_failure=$status; done
  [[ -s $millrace_file-$BASHPID ]] || return 0
  while read -r count status writer_pid; do
    # A function that ran in this shell was not a stage of a longer pipeline.
    [[ $writer_pid != "$BASHPID" || $# == 2 ]] || shopt -q lastpipe || continue
    (( millrace_count - count >= $# - 1 )) || millrace_failure=$status
  done <"$millrace_file-$BASHPID"
  : >|"$millrace_file-$BASHPID"
}
millrace_record_failure() {
  [[ ${FUNCNAME[1]-} != millrace_* ]] || return "$2"
  [[ $millrace_trace == "$millrace_base_trace" && $BASH_COMMAND != @(exit|return)\ * ]] || return "$2"
  [[ ${BASH_SOURCE[1]-${BASH_SOURCE-}} == "${BASH_SOURCE-}" ]] || return "$2"
  millrace_find_failure "${@:2}"
  (( millrace_failure == 0 )) ||
    echo "${1#* } $millrace_failure $BASHPID" >>"$millrace_file-${1% *}" || kill -KILL 0
  return "$2"
}
millrace_track_command() {
  # With set -T, other functions would inherit a RETURN trap of the command.
  [[ $millrace_previous != trap\ * || "${millrace_previous^^} " != *\ RETURN\ *([A-Z0-9\ ]) ]] || set +T
  if [[ $BASHPID != "$millrace_pid" ]]; then
    millrace_parent="$millrace_pid $millrace_count" millrace_pid=$BASHPID
    millrace_trace=$(set +x; exec 2>&1; unset BASH_XTRACEFD; PS4=+; set -x; :)
    [[ $millrace_base_trace ]] || millrace_base_trace=$millrace_trace
    set -- trap --
  elif [[ $millrace_previous == trap\ * ]]; then
    eval "set -- $(trap -p EXIT)" # The command may have replaced the trap.
  fi
  [[ $# == 1 || $BASHPID == "$$" || ${3-} == millrace_* ]] ||
    trap "millrace_record_failure \"\$millrace_parent\" $millrace_arguments && :; ${3-}" EXIT
  # BASH_COMMAND stays the same within a trap. The count stops at the final check.
  [[ $BASH_COMMAND != "set -- $millrace_arguments" ]] || millrace_step=0
  [[ $BASH_COMMAND == "$millrace_previous" ]] ||
    millrace_previous=$BASH_COMMAND millrace_count=$((millrace_count + millrace_step))
}
set -T --
trap "millrace_record_failure \"\$BASHPID \$millrace_count\" $millrace_arguments && :" RETURN
trap "millrace_track_command \"\$_\"" DEBUG'
check_nested_pipelines='
millrace_find_failure "$@"
(( millrace_failure == 0 )) || echo "An early stage of a pipeline in a subshell or function failed" >&2
exit "$millrace_failure"'

set -m
if [[ $1 == *'|'* && $1 == *[{\(]* ]]; then
  "$BASH" -c 'eval "$1"; :; '"$1$check_pipeline$check_nested_pipelines" bash "$install_traps" <&0 &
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
