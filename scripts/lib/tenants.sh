# The steps of scripts/kubernetes-drill in which tenants use namespaces of their own. $NS is the one that k works in.

# as TENANT ARGUMENT... is kubectl for someone who may edit that namespace, and nothing else.
as() { kubectl --as "$1" --namespace "$1" --request-timeout 20s "${@:2}"; }
open_namespace() {
  kubectl create namespace "$1" && kubectl --namespace "$1" create rolebinding edit --clusterrole edit --user "$1" && await 30 "its rights" as "$1" auth can-i create etcdclusters
}
serve() { kubectl label namespace "$1" requorum.dev/fleet=etcd; }
ask() { as "$1" apply -f - <<<"{apiVersion: requorum.dev/v1alpha1, kind: EtcdCluster, metadata: {name: $2}, spec: {$3}}"; }
unsynced() { field "etcdcluster/$1" '.status.conditions[?(@.type=="Synced")].message' | grep "$2"; }

# call NAME METHOD [VALUE] uses a cluster's Secret and Service, as a pod would. $AT is another cluster's host to try them on.
call() {
  local file own=$BED/tenants/$NS.$1
  for file in ca.crt tls.crt tls.key endpoint; do field "secret/$1" ".data.${file/./\\.}" | base64 -d >"$own.$file"; done
  on x1 curl -fsSm 20 --cacert "$own.ca.crt" --cert "$own.tls.crt" --key "$own.tls.key" -d "{\"key\": \"a2V5\"${3:+, \"value\": \"$3\"}}" "${AT:-$(<"$own.endpoint")}/v3/$2"
}
reachable() { await 180 "$1 in $NS" k get "secret/$1" "service/$1" && resolve && await 120 "an answer of $1 in $NS" call "$1" kv/range; }

# tenants gives two namespaces a cluster of the name that one in the fleet's own has too.
tenants() {
  open_namespace red && open_namespace blue && ask red shop-0 'labels: {tier: gold}' && ask blue shop-0 'deletionPolicy: Delete' && serve red && serve blue &&
    NS=red reachable shop-0 && NS=blue reachable shop-0 && NS=red await 60 "red's write" call shop-0 kv/put cmVk && NS=blue await 60 "blue's write" call shop-0 kv/put Ymx1 &&
    NS=red holds shop-0 cmVk && NS=blue holds shop-0 Ymx1 && NS=red call shop-0 cluster/member/list | grep -q https://shop-0.red.svc:2379 &&
    [ "$(rq list -l tier=gold | awk 'NR > 1 { print $1 }')" = requorum-red--shop-0 ] && kept_apart && namespaces_go
}
has_value() { call "$1" kv/range | grep "\"value\":\"$2\""; }
holds() { await 60 "the key of $1 in $NS" has_value "$@"; }
kept_apart() {
  local right
  for right in "update etcdclusters --subresource status" "create datalossoverrides" "patch namespace/red" "get secrets --namespace blue" "get etcdclusters --namespace etcd"; do
    # shellcheck disable=SC2086
    [ "$(as red auth can-i $right 2>/dev/null)" = no ] || { echo "a tenant may $right" && return 1; }
  done
  ! NS=red AT=https://shop-0.blue.svc:2379 call shop-0 kv/range 2>/dev/null
}
fleet_lacks() { local all && all=$(rq list) && ! grep "^$1 " <<<"$all"; }
# namespaces_go deletes both. Only blue's data goes, and the next namespace named red gets red's only by an admin's word.
namespaces_go() {
  kubectl delete namespace red blue --timeout 240s && await 30 "blue's cluster to go" fleet_lacks requorum-blue--shop-0 &&
    open_namespace red && serve red && ask red shop-0 '' && NS=red await 60 "a refusal" unsynced shop-0 may-inherit && NS=red refused NotFound get secret shop-0 &&
    kubectl annotate namespace red requorum.dev/may-inherit=true && NS=red reachable shop-0 && NS=red holds shop-0 cmVk
}

# adopt moves a stock etcd in. Its key is written through the new Service before the cutover, and read there once it has stopped.
adopt() {
  local old=http://198.18.0.1:2479 peer=http://198.18.0.1:2480 NS=green
  etcd --data-dir "$BED/old" --listen-client-urls $old --advertise-client-urls $old --listen-peer-urls $peer --initial-advertise-peer-urls $peer \
    --initial-cluster default=$peer >"$BED/logs/old.log" 2>&1 &
  await 60 "the old etcd" curl -f $old/health && open_namespace green && serve green && ask green moved "adopt: {from: ['$old']}" &&
    await 60 "a refusal" unsynced moved may-adopt && kubectl annotate namespace green requorum.dev/may-adopt=true &&
    await 180 "the copy" is etcdcluster/moved .status.adoption.stage Following && reachable moved && await 60 "a write" call moved kv/put b2xk &&
    await 60 "no lag" is etcdcluster/moved .status.adoption.lag 0 && as green patch etcdcluster moved --type merge -p '{"spec": {"adopt": {"goal": "Cutover"}}}' &&
    await 180 "the cutover" is etcdcluster/moved .status.adoption.stage Adopted && { kill -KILL $! 2>/dev/null || true; } && holds moved b2xk && [ "$(field etcdcluster/moved .status.adoption.revision)" -ge 2 ]
}

export -f as open_namespace serve ask unsynced call reachable tenants has_value holds kept_apart fleet_lacks namespaces_go adopt
