package ledger

import (
	"net/http"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
)

// newPeerHandler returns etcd's, and a function to call before etcd stops. Two of its paths read the database, and would panic once that is closed.
func newPeerHandler(server *etcdserver.EtcdServer) (_ http.Handler, closing func()) {
	etcds, mux := etcdhttp.NewPeerHandler(server.Logger(), server), http.NewServeMux()
	var reading sync.RWMutex
	guarded := func(w http.ResponseWriter, req *http.Request) {
		if !reading.TryRLock() {
			http.Error(w, "this replica is stopping", http.StatusServiceUnavailable)
			return
		}
		defer reading.RUnlock()
		etcds.ServeHTTP(w, req)
	}
	mux.HandleFunc("/version", guarded)
	mux.HandleFunc(etcdserver.PeerHashKVPath, guarded)
	mux.Handle("/", etcds)
	return mux, reading.Lock
}
