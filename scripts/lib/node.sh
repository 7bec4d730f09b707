#!/usr/bin/env bash
# Is PID 1 of one Kubernetes node: node.sh NAME ZONE ADDRESS POD_NETWORK. It runs in namespaces and
# cgroups of its own, which scripts/lib/kubernetes.sh has made.
set -euo pipefail
name=$1 zone=$2 address=$3 pods=$4 own=$BED/nodes/$1
hostname "$name"
mkdir -p "$own"/{lib,log,etc/cni,sysctl}
mount --make-rprivate /
mount -t tmpfs tmpfs /run
mount --rbind "$own/lib" /var/lib
mount --bind "$own/log" /var/log
mount -t sysfs -o ro sysfs /sys
mount -t tmpfs tmpfs /sys/fs/cgroup
for controller in $CONTROLLERS; do
  mkdir "/sys/fs/cgroup/${controller#name=}"
  mount -t cgroup -o "${controller/name=/none,name=}" cgroup "/sys/fs/cgroup/${controller#name=}"
done

# The kubelet would set these for the whole machine. It gets private files that already say what it
# wants, and all else under /proc/sys is read-only but for this node's own network.
mkdir /run/net-sysctl
mount --bind /proc/sys/net /run/net-sysctl
mount --bind -o ro /proc/sys /proc/sys
mount --bind /run/net-sysctl /proc/sys/net
for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
  file=$own/sysctl/$(basename "${setting%=*}")
  echo "${setting#*=}" >"$file"
  mount --bind "$file" "/proc/sys/${setting%=*}"
done
echo 1 >/proc/sys/net/ipv4/ip_forward
mount --make-rshared /
rm -rf /var/lib/cni

cat >"$own/etc/cni/pods.conflist" <<END
{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "ptp", "ipam": {"type": "host-local", "subnet": "$pods", "routes": [{"dst": "0.0.0.0/0"}]}}]}
END
cat >"$own/etc/containerd.toml" <<END
version = 2
[plugins."io.containerd.internal.v1.opt"]
  path = "/var/lib/containerd-opt"
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "localhost/pause:drill"
  restrict_oom_score_adj = true
  disable_apparmor = true
  cni = {bin_dir = "$TOOLS/debian/usr/lib/cni", conf_dir = "$own/etc/cni"}
END
cat >"$own/etc/kubelet.yaml" <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
cgroupDriver: cgroupfs
containerRuntimeEndpoint: unix:///run/containerd/containerd.sock
authentication: {x509: {clientCAFile: $BED/kube/ca.crt}}
volumePluginDir: /var/lib/kubelet/volume-plugins
resolvConf: ""
protectKernelDefaults: true
makeIPTablesUtilChains: false
oomScoreAdj: 0
failSwapOn: false
imageGCHighThresholdPercent: 100
evictionHard: {nodefs.available: 0%, imagefs.available: 0%}
END

# service starts a program again whenever it ends, as a node's init does. A kubelet ends if containerd is still recovering its state.
service() { while true; do "$@" >>"/var/log/$1.log" 2>&1 || true; sleep 1; done & }

service containerd --config "$own/etc/containerd.toml"
await 60 "containerd on $name" ctr --connect-timeout 1s version
if [ ! -e "$own/imported" ]; then
  for image in "$BED"/images/*.tar; do ctr -n k8s.io images import "$image" >/dev/null; done
  touch "$own/imported"
fi
service csi "$name" "$zone" "$BED/disks"
service kube-proxy --kubeconfig "$BED/kube/kube-proxy.conf" --hostname-override "$name" --proxy-mode nftables --cluster-cidr 198.19.0.0/18 --oom-score-adj 0 \
  --conntrack-max-per-core 0 --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0
service kubelet --config "$own/etc/kubelet.yaml" --kubeconfig "$BED/kube/$name.conf" --node-ip "$address" \
  --node-labels "topology.kubernetes.io/zone=$zone"
wait
