# Asks the fork server with the descriptor directory $1 to run the remaining arguments in place of
# this process, and runs them itself if the server has ended. With an empty $1, they start the server.
descriptors=$1
shift
if [[ ! $descriptors ]]; then
  # The link to an archive is deleted with the first task's working directory.
  if [[ $1 == [!/]*/* ]]; then set -- "$(cd -P "./${1%%/*}" && pwd)/${1#*/}" "${@:2}"; fi
  exec "$@" "$$ $(readlink /proc/$$/ns/mnt)"
fi
trap : PIPE
exec 7<&0 8>&1 9>&2 # The task opens these, because the next commands redirect the originals.
if { exec 4<"$descriptors/1" && echo $$ >>"$descriptors/0" && read -r reply <&4; } 2>/dev/null &&
  [[ $reply == started ]]; then
  read -r status <&4
  exit "${status:-137}"
fi
exec "$@" 4<&- 7<&- 8>&- 9>&-
