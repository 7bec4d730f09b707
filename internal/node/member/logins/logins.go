// Package logins decides which user a client's call is from, and keeps that answer true through restarts and recoveries.
//
// etcd keeps its tokens in one member's memory, so a restart would void them. A token from this package is signed, and
// any member can check it. The members tell each other which tokens are in use, and note that on their volumes,
// so that a token still ends once it has been idle.
package logins

import (
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/node/livegate"
	"requorum/internal/node/member/peering"
)

// Logins are those of one member.
type Logins struct {
	etcd   *etcdserver.EtcdServer
	gate   *livegate.Gate
	others peering.Others
	// volume is the directory that has the note of the tokens in use.
	volume string
	uses   uses
}

// New returns a member's logins, with what the last process on its volume knew of them.
func New(etcd *etcdserver.EtcdServer, gate *livegate.Gate, others peering.Others, volume string) *Logins {
	l := &Logins{etcd: etcd, gate: gate, others: others, volume: volume}
	l.readLogins()
	return l
}

// Handle adds the calls that the other members make about logins.
func (l *Logins) Handle(mux *http.ServeMux) {
	NoteLogins.Handle(mux, l.noteLogins)
	askLogin.Handle(mux, l.answerLogin)
	AskLogins.Handle(mux, l.answerLogins)
	giveLogins.Handle(mux, l.takeLogins)
	SwapMatches.Handle(mux, l.swapMatches)
	askReplaces.Handle(mux, l.answerReplaces)
}
