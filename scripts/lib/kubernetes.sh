# A real Kubernetes on one machine, inside scripts/lib/bed.sh. Source this first. Nothing is pulled.
export TOOLS=${REQUORUM_TOOLS:-$HOME/.cache/requorum-tools}/kubernetes
export PATH=$TOOLS/bin:$TOOLS/debian/usr/bin:$TOOLS/debian/usr/sbin:$PATH
export CONTROLLERS="cpu cpuacct cpuset memory devices freezer blkio pids name=systemd"

# before and after run outside the bed's namespaces.
before() {
  local controller
  for controller in $CONTROLLERS; do
    grep -q "^[0-9]*:$controller:" /proc/self/cgroup || { echo "the nodes need cgroup v1, with $controller mounted by itself" >&2; exit 2; }
  done
  type ip nft openssl >/dev/null 2>&1 || { apt-get -qq update && DEBIAN_FRONTEND=noninteractive apt-get -qq install -y iproute2 nftables openssl; }
  [ -x "$TOOLS/bin/kubelet" ] ||
    micromamba create -q -y -p "$TOOLS" -c conda-forge kubernetes-{server,node,client}=1.34 kubernetes-helm
  if [ ! -x "$TOOLS/debian/usr/bin/containerd" ]; then
    (cd "$BED" && apt-get -qq update && apt-get -qq download containerd runc containernetworking-plugins && for deb in *.deb; do dpkg -x "$deb" "$TOOLS/debian"; done)
  fi
  mkdir "$BED/images"
  (cd "$REPO/test/kubernetes" && CGO_ENABLED=0 go build -o "$BED/bin/" ./...)
  (cd "$REPO" && CGO_ENABLED=0 go build -ldflags=-s -o "$BED/bin/" ./cmd/requorum-kubernetes filippo.io/age/cmd/age-keygen && go build -o "$BED/bin/etcd" go.etcd.io/etcd/server/v3)
  # requorum-broken is the same program, but that its members end as they start.
  echo 'package main; import "os"; func init() { if len(os.Args) > 1 && os.Args[1] == "member" { os.Exit(1) } }' >"$BED/broken.go"
  echo "{\"Replace\": {\"$REPO/cmd/requorum/broken.go\": \"$BED/broken.go\"}}" >"$BED/broken.json"
  (cd "$REPO" && CGO_ENABLED=0 go build -ldflags=-s -overlay "$BED/broken.json" -o "$BED/bin/requorum-broken" ./cmd/requorum)
  "$REPO/scripts/image" "$BED/images/pause.tar" localhost/pause:drill "$BED/bin/pause"
  "$REPO/scripts/image" "$BED/images/requorum.tar" localhost/requorum:dev "$BED"/bin/requorum{,-kubernetes,-broken}
  [ -n "${FROM:-}" ] || return 0
  mkdir "$BED/from"
  git -C "$REPO" archive "$FROM" | tar -x -C "$BED/from"
  (cd "$BED/from" && CGO_ENABLED=0 go build -buildvcs=false -o bin/ ./cmd/...)
  "$REPO/scripts/image" "$BED/images/from.tar" localhost/requorum:from "$BED"/from/bin/requorum{,-kubernetes}
}

after() {
  local controller
  for controller in $CONTROLLERS; do
    # A cgroup can go only once its last process has.
    for _ in {1..50}; do
      [ ! -d "$(cgroup "$controller")" ] || find "$(cgroup "$controller")" -depth -type d -delete 2>/dev/null && break
      sleep 0.2
    done
  done
}

# cgroup CONTROLLER is the bed's, below this process's own, so that every limit on that still holds.
cgroup() { echo "/sys/fs/cgroup/${1#name=}$(sed -n "s/^[0-9]*:$1://p" /proc/self/cgroup)/requorum-$(basename "$BED")"; }

# identity NAME SUBJECT [SUBJECT_ALT_NAMES] writes a certificate and a kubeconfig.
identity() {
  openssl req -x509 -CA kube/ca.crt -CAkey kube/ca.key -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout "kube/$1.key" -out "kube/$1.crt" \
    -subj "$2" -addext basicConstraints=CA:FALSE ${3:+-addext "subjectAltName=$3"} 2>/dev/null
  cat >"kube/$1.conf" <<END
{apiVersion: v1, kind: Config, current-context: bed, contexts: [{name: bed, context: {cluster: bed, user: bed}}],
 clusters: [{name: bed, cluster: {server: "https://198.18.0.1:6443", certificate-authority: $BED/kube/ca.crt}}],
 users: [{name: bed, user: {client-certificate: $BED/kube/$1.crt, client-key: $BED/kube/$1.key}}]}
END
}

# start_control_plane leaves the API server's process ID in kube/apiserver.pid.
start_control_plane() {
  mkdir kube nodes disks
  # A frozen process can't be killed, and would keep the bed from ending.
  trap 'for state in "$(cgroup freezer)"/*/freezer.state; do [ ! -e "$state" ] || echo THAWED >"$state"; done' EXIT
  export KUBECONFIG=$BED/kube/admin.conf KUBECACHEDIR=$BED/kube/cache HELM_CACHE_HOME=$BED/kube/helm
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout kube/ca.key -out kube/ca.crt -subj /CN=bed 2>/dev/null
  identity admin /O=system:masters/CN=dana
  identity apiserver /O=system:masters/CN=apiserver IP:127.0.0.1,IP:198.18.0.1,IP:198.19.64.1
  for part in kube-controller-manager kube-scheduler kube-proxy; do identity $part "/CN=system:$part"; done
  etcd --data-dir kube/etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 >logs/etcd.log 2>&1 &
  kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address 198.18.0.1 --service-cluster-ip-range 198.19.64.0/18 \
    --authorization-mode Node,RBAC --enable-admission-plugins NodeRestriction --client-ca-file kube/ca.crt --cert-dir kube \
    --tls-cert-file kube/apiserver.crt --tls-private-key-file kube/apiserver.key --kubelet-preferred-address-types InternalIP \
    --kubelet-client-certificate kube/apiserver.crt --kubelet-client-key kube/apiserver.key --service-account-issuer https://198.19.64.1 \
    --service-account-key-file kube/apiserver.crt --service-account-signing-key-file kube/apiserver.key >logs/kube-apiserver.log 2>&1 &
  echo $! >kube/apiserver.pid
  await 120 "the API server" kubectl get --raw /readyz
  kube-controller-manager --kubeconfig kube/kube-controller-manager.conf --use-service-account-credentials --root-ca-file kube/ca.crt \
    --service-account-private-key-file kube/apiserver.key --flex-volume-plugin-dir "$BED/kube/flex" --leader-elect=false --secure-port 0 >logs/kube-controller-manager.log 2>&1 &
  kube-scheduler --kubeconfig kube/kube-scheduler.conf --leader-elect=false --secure-port 0 >logs/kube-scheduler.log 2>&1 &
}

# add_nodes NAME... makes a node in the zone that each name begins with.
add_nodes() {
  local i j names=("" "$@")
  for ((i = 1; i <= $#; i++)); do
    add_host "${names[i]}" "198.18.1.$i"
    identity "${names[i]}" "/O=system:nodes/CN=system:node:${names[i]}"
    echo "${names[i]:0:1} 198.18.1.$i 198.19.$i.0/24" >"nodes/${names[i]}.args"
    ip route add "198.19.$i.0/24" via "198.18.1.$i"
    ip -n "${names[i]}" route add 198.19.64.0/18 dev eth0
    for ((j = 1; j <= $#; j++)); do ((i == j)) || ip -n "${names[i]}" route add "198.19.$j.0/24" via "198.18.1.$j"; done
    # Each container's end syncs the whole file system under its layers. On a disk that others write to, that can take a minute.
    mount --mkdir -t tmpfs -o size=1g tmpfs "nodes/${names[i]}/lib/containerd/io.containerd.snapshotter.v1.overlayfs"
    boot "${names[i]}"
  done
  await 180 "the nodes" kubectl wait --for condition=Ready --timeout 20s "${@/#/node/}"
}

boot() (
  (
    for controller in $CONTROLLERS; do
      group=$(cgroup "$controller")
      # No cgroup outlives a real boot, and the kubelet spends 3 s on each dead container's.
      [ ! -d "$group/$1" ] || find "$group/$1" -depth -type d -delete
      for dir in "$group" "$group/$1"; do
        mkdir -p "$dir"
        [ "$controller" != cpuset ] || for file in cpuset.cpus cpuset.mems; do cat "$dir/../$file" >"$dir/$file"; done
      done
      # By default all the nodes together would weigh as much as one process, and starve on a busy machine.
      [ "$controller" != cpu ] || echo $((32 * 1024)) >"$group/cpu.shares"
      echo $BASHPID >"$group/$1/cgroup.procs"
    done
    # shellcheck disable=SC2046
    exec nsenter "--net=/run/netns/$1" unshare --mount --pid --uts --ipc --cgroup --fork --kill-child --mount-proc \
      "$REPO/scripts/lib/node.sh" "$1" $(<"$BED/nodes/$1.args")
  ) >>"$BED/logs/$1.log" 2>&1 &
  echo $! >"$BED/nodes/$1.pid"
)

# power_off also takes the pods' links away, as a real loss of power does. One that lingered would keep the
# route to its address, and the pod that gets that address after the boot would never hear a reply.
power_off() {
  local node link
  for node; do kill -KILL "$(<"$BED/nodes/$node.pid")"; done
  for node; do
    for link in $(ip -n "$node" -brief link show | grep -Eo '^veth\w+'); do
      ip -n "$node" link delete "$link" 2>/dev/null || true # it may have gone with its pod
    done
  done
}
freezer() { for node in "${@:2}"; do echo "$1" >"$(cgroup freezer)/$node/freezer.state"; done; }

export -f cgroup boot power_off freezer
