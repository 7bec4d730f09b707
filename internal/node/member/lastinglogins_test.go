package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/peering"
)

func TestAnEndedTokenStaysEndedWhenEveryMemberRestarts(t *testing.T) {
	t.Parallel()
	const idle = 5 * time.Second
	c := newCluster(t)
	members := c.form(2)
	restart := func(after time.Duration) {
		for _, p := range members {
			p.kill()
		}
		time.Sleep(after)
		for _, p := range members {
			cmd := p.command()
			cmd.Env = append(cmd.Env, fmt.Sprint(forgetful, "=", idle.Seconds()))
			p.launch(cmd).state()
		}
		serve(time.Hour, members...)
	}
	restart(0)
	c.enableAuth(members[0].client())
	ended := members[0].login()
	restart(idle) // so no member has refused it, or seen it end
	for _, p := range members {
		var err error
		kv := pb.NewKVClient(p.dial(c.tenant))
		require.Eventually(t, func() bool {
			_, err = kv.Range(ended, &pb.RangeRequest{Key: key})
			return status.Code(err) != codes.Unavailable
		}, soon, askAgain)
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
	}
}

func serialOf(login context.Context) string {
	fields, _ := metadata.FromOutgoingContext(login)
	return strings.Split(fields.Get(rpctypes.TokenFieldNameGRPC)[0], ".")[1]
}

// awaitUse returns once the member knows of a use of the token since a time.
func (p *process) awaitUse(serial string, since time.Time) {
	peer := p.peerClient()
	require.Eventually(p.c.t, func() bool {
		all, _ := logins.AskLogins.Call(p.c.context(), peer, p.Address.Peer, peering.RefOf(p.Identity, p.Identity.Member))
		age, found := all.Used[serial]
		return found && age <= time.Since(since)
	}, soon, askAgain)
}

func TestAUseOfATokenOutlastsItsMemberAndTheRestartOfTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	c.enableAuth(members[0].client())
	login, other := members[0].login(), members[1]
	time.Sleep(3 * time.Second)
	used := time.Now().Truncate(time.Second)
	kv := pb.NewKVClient(members[0].dial(c.tenant))
	eventually(t, func() error { return errOf(kv.Range(login, &pb.RangeRequest{Key: key})) })
	require.Eventually(t, func() bool {
		noted, err := logins.ReadNote(other.Volume, other.Identity.UID)
		return err == nil && noted.Used[serialOf(login)] >= used.Unix()
	}, soon, askAgain)
	for _, p := range members {
		p.kill()
	}
	other.run().awaitUse(serialOf(login), used.Add(-time.Millisecond))
}

func TestAMemberThatMissedALoginIsToldLater(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var unheard, never atomic.Bool
	members := c.form(2)
	first, deaf := members[0], members[0].join(c.createBehindRelay(fleet.AsEmpty, &unheard, &never).run())
	serve(time.Hour, append(members, deaf)...)
	c.enableAuth(first.client())
	unheard.Store(true)
	began := time.Now()
	serial := serialOf(first.login())
	time.Sleep(2 * peering.AskWait) // in which the first telling fails
	unheard.Store(false)
	deaf.awaitUse(serial, began.Add(-time.Second))
}

func TestAMemberThatIsToldToStopNotesItsLastUses(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	cmd := p.command()
	cmd.Env = append(cmd.Env, forgetful+"=86400") // so that no routine note is made
	p.launch(cmd).state()
	serve(time.Hour, p)
	c.enableAuth(p.client())
	login := p.login()
	time.Sleep(time.Second) // its date has whole seconds
	used, kv := time.Now().Truncate(time.Second), pb.NewKVClient(p.dial(c.tenant))
	eventually(t, func() error { return errOf(kv.Range(login, &pb.RangeRequest{Key: key})) })
	p.signal(syscall.SIGTERM)
	<-p.exited
	p.run().awaitUse(serialOf(login), used.Add(-time.Millisecond))
}

func TestATokensFirstUseInAWhileIsNotedAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	restart := func() {
		cmd := p.command()
		cmd.Env = append(cmd.Env, forgetful+"=86400") // so that no routine note is made
		p.launch(cmd).state()
		serve(time.Hour, p)
	}
	restart()
	c.enableAuth(p.client())
	login := p.login()
	p.kill() // so that the next use is news
	time.Sleep(time.Second)
	restart()
	kv := pb.NewKVClient(p.dial(c.tenant))
	eventually(t, func() error { return errOf(kv.Range(login, &pb.RangeRequest{Key: key})) })
	require.Eventually(t, func() bool {
		text, _ := os.ReadFile(filepath.Join(p.Volume, "logins.json"))
		return strings.Contains(string(text), serialOf(login))
	}, soon, askAgain)
}

func TestAMemberThatStartsAsksASilentPeerAgain(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	restarted, silent := members[1], members[2]
	early := silent.hearOfALogin()
	c.enableAuth(members[0].client())
	members[0].awaitUse(early, time.Time{}) // so it has asked, and won't pass the next one on
	restarted.kill()
	serial := silent.hearOfALogin()
	silent.signal(syscall.SIGSTOP)
	serve(time.Hour, restarted.run())
	time.Sleep(changeTimeout + peering.AskWait) // in which the first asking fails
	silent.signal(syscall.SIGCONT)
	restarted.awaitUse(serial, time.Time{})
}

// hearOfALogin has only this member know of a token, as if the one that had told it were lost.
func (p *process) hearOfALogin() (serial string) {
	serial = logins.NewSerial(1, time.Now())
	news, peer := logins.LoginsRequest{Ref: peering.RefOf(p.Identity, p.Identity.Member), Serials: []string{serial}}, p.peerClient()
	eventually(p.c.t, func() error { return errOf(logins.NoteLogins.Call(p.c.context(), peer, p.Address.Peer, news)) })
	return serial
}

func TestMembersThatMeetAgainAfterARecoveryLearnWhatTheyMissed(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, source, second := c.newKeeper(), members[1], members[2]
	early := source.hearOfALogin()
	c.enableAuth(members[0].client())
	second.awaitUse(early, time.Time{}) // so it has asked under its old ID
	old := k.attach(members[0])
	members[0].kill()
	second.freeze(1)
	origin, _ := k.leadAlone(source, old)
	require.NoError(t, second.rejoin(source, origin))
	sources, seconds := source.hearOfALogin(), second.hearOfALogin()
	source.change(fleet.AddLearner, second)
	second.awaitUse(sources, time.Time{})
	source.awaitUse(seconds, time.Time{})
}
