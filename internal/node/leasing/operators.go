package leasing

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// hedgeAfter is what a silent operator costs a call that someone waits for.
	hedgeAfter = 250 * time.Millisecond
	askTimeout = 3 * time.Second
)

// Operators asks whichever operator answers.
type Operators struct {
	client *http.Client
	addrs  []string
	// first is the index of the one to ask first: the one that answered last, or the next after a call that none answered.
	first atomic.Int64
	// indexes maps the names in their certificates to indexes, as far as they have been seen.
	indexes sync.Map
}

// NewOperators returns a machine's way to the operators at addrs.
func NewOperators(machine fleet.MachineID, client *http.Client, addrs []string) *Operators {
	o := &Operators{client: client, addrs: addrs}
	for _, c := range machine { // machines start with different operators
		o.first.Add(int64(c))
	}
	return o
}

// ask calls the operators in turn, one more after each hedge, and returns the first answer.
// It begins with the named one, if any, and asks all at once if it has not met that one yet.
// One that refuses may only be behind with its news, so it is asked again while the call waits for a silent one.
func ask[Req, Reply any](ctx context.Context, o *Operators, name string, hedge time.Duration, m rpc.Method[Req, Reply], req Req) (none Reply, _ error) {
	began := o.first.Load()
	first := int(began)
	if i, ok := o.indexes.Load(name); ok {
		first = i.(int)
	} else if name != "" {
		hedge = 0
	}
	// The last is asked in time to answer, however many are silent before it.
	hedge = min(hedge, askTimeout/time.Duration(max(len(o.addrs), 1)))
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	type answer struct {
		from  int
		reply Reply
		err   error
	}
	answers := make(chan answer, len(o.addrs))
	call := func(i int, after time.Duration) {
		select {
		case <-time.After(after):
		case <-ctx.Done():
		}
		reply, err := m.Call(o.meeting(ctx, i), o.client, o.addrs[i], req)
		answers <- answer{i, reply, err}
	}
	failures := make([]error, len(o.addrs))
	for asked := 0; slices.Contains(failures, nil); {
		var next <-chan time.Time
		if asked < len(o.addrs) {
			go call((first+asked)%len(o.addrs), 0)
			asked, next = asked+1, time.After(hedge)
		}
		select {
		case <-next:
		case got := <-answers:
			if got.err == nil {
				o.first.Store(int64(got.from))
				return got.reply, nil
			}
			failures[got.from] = cmp.Or(failures[got.from], got.err)
			if fleet.ReasonOf(got.err) != "" {
				go call(got.from, hedgeAfter)
			}
		}
	}
	// The last had the least time, so the next call begins elsewhere.
	o.first.CompareAndSwap(began, began+1)
	// An operator's refusal is not the agent's, so it must not pass for one further up.
	return none, errors.New("no operator answered: " + errors.Join(failures...).Error())
}

// Meet notes the name of the operator at an address.
func (o *Operators) Meet(addr, name string) {
	if i := slices.Index(o.addrs, addr); i >= 0 {
		o.indexes.Store(name, i)
	}
}

// meeting notes the name of the operator that a call reaches.
func (o *Operators) meeting(ctx context.Context, i int) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, ok := got.Conn.(*tls.Conn); ok {
			if id, err := pki.IdentityOf(conn.ConnectionState().PeerCertificates[0]); err == nil {
				o.indexes.Store(id.Name, i)
			}
		}
	}})
}

type urgentKey struct{}

// Urgently has JudgeMirrors ask every operator at once, so that a dead one costs it nothing.
func Urgently(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

// JudgeMirrors asks what the ledger says of this machine's mirrors.
func (o *Operators) JudgeMirrors(ctx context.Context, refs []mirror.Ref) ([]mirror.Standing, error) {
	hedge := askTimeout / 3
	if ctx.Value(urgentKey{}) != nil {
		hedge = 0
	}
	return ask(ctx, o, "", hedge, api.JudgeMirrors, refs)
}

// JudgeExpectedBy returns a question to the named operator, which has said that a mirror is about to go on record.
func (o *Operators) JudgeExpectedBy(name string) func(context.Context, mirror.Ref) (mirror.Standing, error) {
	return func(ctx context.Context, ref mirror.Ref) (mirror.Standing, error) {
		return ask(ctx, o, name, askTimeout/3, api.JudgeExpected, ref)
	}
}

// FindNeighbours asks where the peers and keepers of some members are, at the named operator first if there is one.
func (o *Operators) FindNeighbours(ctx context.Context, first fleet.OperatorID, of []fleet.VolumeID) (map[fleet.VolumeID]detect.Neighbours, error) {
	return ask(ctx, o, string(first), hedgeAfter, api.FindNeighbours, of)
}

// TellDoubts tells every operator, and waits for none.
func (o *Operators) TellDoubts(ctx context.Context, missed map[fleet.VolumeID][]fleet.MemberID) {
	for _, addr := range o.addrs {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			_, _ = api.TellDoubts.Call(ctx, o.client, addr, missed) // it then misses the machine's reports in time
		}()
	}
}

// RaiseLeaseBound puts a member's bound on its tenant's leases on record.
func (o *Operators) RaiseLeaseBound(ctx context.Context, bound api.LeaseBound) error {
	_, err := ask(ctx, o, "", askTimeout/3, api.RaiseLeaseBound, bound)
	return err
}

// ReadStaging asks which clusters a rollout holds on the last release.
func (o *Operators) ReadStaging(ctx context.Context) (fleet.StagingCopy, error) {
	return ask(ctx, o, "", askTimeout/3, api.ReadStaging, rpc.None{})
}

// Signer gets certificates for the member on a volume, or for the agent itself if that is zero.
func (o *Operators) Signer(of message.VolumeRef) pki.Signer {
	return func(ctx context.Context, publicKey []byte) (signed pki.Signed, err error) {
		for range max(len(o.addrs), 1) {
			signed, err = ask(ctx, o, "", hedgeAfter, api.SignCertificate, api.SignRequest{PublicKey: publicKey, Volume: of.Volume, UID: of.UID})
			if err != nil || signed.Current() == nil {
				break
			}
			o.first.Add(1) // that operator's clock may be wrong
		}
		return signed, err
	}
}

// MemberSigner is Signer, but shows the member's present certificate if no operator can vouch for its volume.
func (o *Operators) MemberSigner(of message.VolumeRef, dir pki.Dir) pki.Signer {
	return func(ctx context.Context, publicKey []byte) (pki.Signed, error) {
		signed, refused := o.Signer(of)(ctx, publicKey)
		if present, err := os.ReadFile(dir.Cert()); refused != nil && err == nil {
			if extended, err := ask(ctx, o, "", hedgeAfter, api.ExtendCertificate, present); err == nil {
				return extended, nil
			}
		}
		return signed, refused
	}
}
