package adopter

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

// With no quorum, an old member still answers serializable reads, and keeps its watches open. So before the copy opens, each
// is told that it has been removed, as by any peer of a removed member. etcd then stops, and keeps its data. If it is
// started again it serves no client, since that needs a quorum first.
//
// A member takes that word only as the answer to a message of its own. So it is asked for a vote that it must refuse, by a
// stranger who gives an address for the reply. That needs no seat, and any operator can do it at any later time.

const (
	// dismissWithin is how long an old member is waited for before people are told. Every one has just answered at the fence.
	dismissWithin = 10 * time.Second
	// dismissFor is how long one attempt goes on trying afterwards.
	dismissFor = 24 * time.Hour
)

// dismissal is an attempt's way to stop the old members. Its port opens at the first use.
type dismissal struct {
	*peerPorts
	began  time.Time
	server *http.Server
	// An old member keeps the first URL that it is given for an ID.
	id  uint64
	url string
	// asked has the peer URL of each member that was asked for a vote, by its ID in hexadecimal. told has those that replied.
	asked, told sync.Map
	// beforeTelling, if set, must succeed before the member at a peer URL is told.
	beforeTelling func(ctx context.Context, peer string) error
	// left are the peer URLs of those that may still run.
	left []string
}

func hexadecimal(id uint64) string { return strconv.FormatUint(id, 16) }

func (d *dismissal) open(ctx context.Context, r adoption.Record) (err error) {
	if d.server != nil {
		return nil
	} else if d.peerPorts, err = newPeerPorts(ctx, r); err != nil {
		return err
	}
	l, url, err := d.listen()
	if err != nil {
		return err
	}
	d.id, d.url = rand.Uint64(), url
	d.server = &http.Server{ReadHeaderTimeout: callTimeout, ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Etcd-Cluster-ID") != hexadecimal(d.oldID) || r.URL.Path != rafthttp.RaftPrefix { // the port may once have been another's
			http.NotFound(w, r)
			return
		}
		if peer, asked := d.asked.Load(r.Header.Get("X-Server-From")); asked {
			if d.beforeTelling != nil && d.beforeTelling(r.Context(), peer.(string)) != nil {
				w.WriteHeader(http.StatusServiceUnavailable) // it is asked again
				return
			}
			d.told.Store(peer, true)
		}
		w.WriteHeader(http.StatusForbidden)
	})}
	go func() { _ = d.server.Serve(l) }() // until it is closed
	return nil
}

func (d *dismissal) close() {
	if d.server != nil {
		_ = d.server.Close() // a member that has not stopped is told again
		d.client.CloseIdleConnections()
	}
}

// stopAll must not be called while the old cluster may yet have to go on.
func (d *dismissal) stopAll(ctx context.Context, r adoption.Record) {
	if d.began.IsZero() {
		d.began, d.left = time.Now(), r.OldPeers
	}
	ctx, cancel := context.WithTimeout(ctx, dismissWithin)
	defer cancel()
	if len(d.left) == 0 || pace.Poll(ctx, func() (bool, error) { return d.open(ctx, r) == nil, nil }) != nil {
		return
	}
	var stopping sync.WaitGroup
	left := slices.Clone(d.left)
	for i, peer := range d.left {
		stopping.Go(func() {
			if pace.Poll(ctx, func() (bool, error) { return d.stop(ctx, r, peer) }) == nil {
				left[i] = ""
			}
		})
	}
	stopping.Wait()
	d.left = slices.DeleteFunc(left, func(peer string) bool { return peer == "" })
}

// stop reports whether nothing is left to do at a peer URL. A port that is closed is not waited for, but may be a firewall's.
func (d *dismissal) stop(ctx context.Context, r adoption.Record, peer string) (done bool, _ error) {
	listed, err := d.view(ctx, peer)
	if err != nil {
		if _, told := d.told.Load(peer); told || slices.Contains(r.Told, peer) {
			cutOff := os.IsTimeout(err) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
			return ctx.Err() == nil && !cutOff, nil
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			return false, err
		}
		return false, nil
	}
	old := r.Split(listed)
	i := slices.IndexFunc(old.Real, func(m adoption.Member) bool { return slices.Contains(m.Peers, peer) })
	if i < 0 || 2*widthOf(r, old) < len(old.Voters())+old.Votes() { // a cluster that was set up alike has the same ID, but not the seats
		return true, nil
	}
	d.asked.Store(hexadecimal(uint64(old.Real[i].ID)), peer)
	_ = d.askForVote(ctx, peer, old.Real[i].ID) // or at the next try
	return false, nil
}

// askForVote changes nothing in the member, since the term is before any of its own.
func (d *dismissal) askForVote(ctx context.Context, peer string, member fleet.MemberID) error {
	body, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &d.id, To: new(uint64(member)), Term: new(uint64(1))})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, peer+rafthttp.RaftPrefix, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Etcd-Cluster-ID", hexadecimal(d.oldID))
	request.Header.Set("X-Server-From", hexadecimal(d.id))
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-PeerURLs", d.url)
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// dismissOnce stops the old members for a cutover, once the new ones have done with them.
func (t *attempt) dismissOnce(ctx context.Context) {
	if r := t.record(); r.Stage == adoption.Opening && r.HeldBy(t.claimed) && t.dismissal.began.IsZero() {
		t.part(ctx, partWithin+dismissWithin+feedTimeout)
		t.dismissal.beforeTelling = t.noteTold
		t.dismissal.stopAll(ctx, r)
	}
}

// noteTold lets the next attempt go on by itself, if this one ends between the old members' stop and the opening.
func (t *attempt) noteTold(ctx context.Context, peer string) error {
	if t.Store.FleetVersion() < fleet.Version02 || slices.Contains(t.record().Told, peer) {
		return nil
	}
	return t.note(ctx, func(r *adoption.Record) { r.NoteTold(peer) })
}

// awaitStop stops the old members, and fails unless the copy may then open.
func (t *attempt) awaitStop(ctx context.Context) error {
	if t.dismissal.began.IsZero() {
		t.dismissOnce(ctx)
	} else if r := t.record(); r.MayOpen(t.dismissal.left) != nil {
		pace.Sleep(ctx, pointEvery)
		t.dismissal.stopAll(ctx, r)
	}
	r, left := t.record(), t.dismissal.left
	if !r.HeldBy(t.claimed) {
		return errSuperseded
	}
	refusal := r.MayOpen(left)
	if refusal == nil {
		t.unstopped.Store(nil)
	} else if t.unstopped.Swap(&left) == nil {
		slog.Warn("a cutover waits for old members to stop, and neither cluster takes writes", "cluster", t.name, "peers", left)
	}
	return asError(refusal)
}

// StaysShut reports whether a cluster's cutover is decided and overdue, so that neither it nor the old cluster takes writes.
// Any operator can tell, and not only the one that works on it. A nil adopter knows of none.
func (a *Adopter) StaysShut(c fleet.Cluster) bool {
	if a == nil {
		return false
	}
	since, opening := a.opening.Load(c.UID)
	return opening && time.Since(since.(time.Time)) >= dismissWithin && a.cached(c.Spec.Name).Stage == adoption.Opening
}

// dismissAgain is for those that have missed the cutover.
func (t *attempt) dismissAgain(ctx context.Context, r adoption.Record) {
	if !t.dismissal.began.IsZero() {
		pace.Sleep(ctx, pointEvery)
	}
	if t.dismissal.stopAll(ctx, r); len(t.dismissal.left) > 0 && t.dismissal.overdue() {
		slog.Warn("some old members have not been seen to stop, and must be stopped by hand", "cluster", t.name, "peers", t.dismissal.left)
	}
}

func (d *dismissal) overdue() bool { return time.Since(d.began) > dismissFor }
