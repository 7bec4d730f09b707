# What the drills on real platforms share. Source it first thing: it runs the script again as PID 1 of
# new network, mount, PID, UTS and IPC namespaces. So nothing has a route out, no setting of this
# machine changes, and every process ends with the script.
set -euo pipefail
if [ -z "${BED:-}" ]; then
  [ "$(id -u)" = 0 ] || { echo "$0 needs root, for its namespaces" >&2; exit 2; }
  BED=$(mktemp -d) REPO=$(realpath "$(dirname "$0")/..")
  export BED REPO
  chmod 755 "$BED"
  mkdir "$BED/bin" "$BED/logs"
  trap 'declare -F after >/dev/null && after; [ -n "${KEEP:-}" ] && echo "kept $BED" >&2 || rm -rf "$BED"' EXIT
  if [ -n "${REQUORUM:-}" ]; then
    cp "$REQUORUM" "$BED/bin/requorum"
  else
    (cd "$REPO" && CGO_ENABLED=0 go build -o "$BED/bin/requorum" ./cmd/requorum)
  fi
  declare -F before >/dev/null && before
  status=0
  unshare --net --mount --pid --uts --ipc --fork --kill-child --mount-proc "$0" "$@" || status=$?
  exit $status
fi
export PATH=$BED/bin:$PATH
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
cd "$BED"

say() { echo "$SECONDS s: $*" >&2; }

# await SECONDS WHAT COMMAND...
await() {
  local until=$((SECONDS + $1)) what=$2
  until "${@:3}" >/dev/null 2>&1; do
    ((SECONDS < until)) || { echo "gave up waiting for $what" >&2; "${@:3}" >&2; return 1; }
    sleep 0.2
  done
}

# start_switch gives this namespace 198.18.0.1, on a bridge that the hosts plug into.
start_switch() {
  mount -t tmpfs tmpfs /run
  ip link set lo up
  ip link add switch type bridge
  ip address add 198.18.0.1/16 dev switch
  ip link set switch up
}

# add_host NAME ADDRESS
add_host() {
  ip netns add "$1"
  ip link add "$1" type veth peer name eth0 netns "$1"
  ip link set "$1" master switch up
  ip -n "$1" -batch - <<<"address add $2/16 dev eth0"$'\n'"link set eth0 up"$'\n'"link set lo up"
}

on() { nsenter "--net=/run/netns/$1" "${@:2}"; }

# unplug HOST... drops all that they send or are sent. Nobody gets a reset, as when a zone loses power.
unplug() { printf 'link set %s nomaster\n' "$@" | ip -batch -; }
plug() { printf 'link set %s master switch\n' "$@" | ip -batch -; }

# fleet_is_whole COMMAND... takes what runs requorum. Healthy clusters are not enough: they regrow while a zone
# is away, and the next fault must also wait for that zone's operator and for the mirrors. The cluster
# named fragile has none on purpose.
fleet_is_whole() {
  local zone
  "$@" list | awk 'NR > 1 && $2 != "Healthy" { print; bad = 1 } END { exit bad || NR < 2 }' || return
  "$@" machines | awk '$8 == "silent" { print; bad = 1 } END { exit bad || NR < 2 }' || return
  for zone in a b c; do
    "$@" whatif --lose $zone | awk '/LEDGER/ || /are blocked/ && $6 != 0 && $6 $7 != "1fragile" { print; bad = 1 } END { exit bad || NR < 2 }' || return
  done
}

# With a TARGET a drill is a benchmark. Without one, no time and no time-out decides it.
strictness=${TARGET:+--flawless --target $TARGET}

export -f say await on unplug plug fleet_is_whole
