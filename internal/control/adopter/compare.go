package adopter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/oldetcd"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// A page of keys is meant to have pageBytes. One of over mostPageBytes is asked for again, with fewer keys.
const firstPageKeys, mostPageKeys, pageBytes, mostPageBytes = 16, 2048, 4 << 20, 64 << 20

// compare reads both clusters whole while the old one serves, and leaves their later changes being compared.
func (t *attempt) compare(life, ctx context.Context, old adoption.Membership) (err error) {
	if _, differs := errors.AsType[fatal](t.comparing.failure()); differs {
		return t.comparing.failure()
	}
	t.comparing.stop()
	leader, err := t.old.leader(ctx, old.Real)
	if err != nil {
		return err
	}
	if t.comparing, err = t.newComparison(life); err != nil {
		return err
	}
	err = t.comparing.follow(ctx, leader.client)
	if err == nil {
		err = compareKeys(ctx, leader.client, t.comparing.copy)
	}
	if err == nil {
		err = t.compareLasting(ctx, leader, leasesWithTTLs)
	}
	if err == nil {
		err = t.compareLasting(ctx, leader, usersOf)
	}
	if err != nil {
		t.comparing.stop()
	}
	return err
}

// dialCopy returns root's client of the new members. Its reads need readingCopy.
func (t *attempt) dialCopy() (*clientv3.Client, error) {
	dir := pki.Dir(filepath.Join(t.dir, "root"))
	public, err := dir.PublicKey()
	if err != nil {
		return nil, err
	}
	signed, err := t.Authority.Sign(public, pki.TenantOf(t.name, t.claimed.UID).As("root"))
	if err := cmp.Or(err, dir.Install(signed)); err != nil {
		return nil, err
	}
	creds, err := pki.Load(dir)
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, m := range t.cluster(t.name).Members {
		if m.Role == fleet.Voter {
			urls = append(urls, m.Address.ClientURL())
		}
	}
	return oldetcd.Connect(clientv3.Config{Endpoints: urls, TLS: creds.Client(pki.Member)})
}

// readingCopy keeps a new member from passing a read on. An old one ignores it.
func readingCopy(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, api.ReadCopyHeader, "yes")
}

func differ(what, old, fresh string) error {
	return fatal{fleet.Refuse(fleet.Diverged, "%s differs: the old cluster has %s, and the copy %s", what, cmp.Or(old, "none"), cmp.Or(fresh, "none"))}
}

// keyDiffers takes nil for a side that lacks the key. If they are two keys, it names the lower.
func keyDiffers(old, fresh *mvccpb.KeyValue) error {
	if order := bytes.Compare(old.GetKey(), fresh.GetKey()); old != nil && fresh != nil && order < 0 {
		fresh = nil
	} else if old != nil && fresh != nil && order > 0 {
		old = nil
	}
	describe := func(kv *mvccpb.KeyValue) string {
		if kv == nil {
			return ""
		}
		return fmt.Sprintf("version %d at revision %d (%d bytes, lease %x)", kv.Version, kv.ModRevision, len(kv.Value), kv.Lease)
	}
	return differ(fmt.Sprintf("the key %.200q", cmp.Or(old, fresh).Key), describe(old), describe(fresh))
}

func readPage(ctx context.Context, c *clientv3.Client, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(readingCopy(ctx), stallAfter)
	defer cancel()
	return pb.NewKVClient(c.ActiveConnection()).Range(ctx, r, grpc.MaxCallRecvMsgSize(mostPageBytes))
}

// compareKeys reads each page at the revision that the copy has by then, so that no compaction overtakes it.
func compareKeys(ctx context.Context, old, fresh *clientv3.Client) error {
	const tries = 20
	from, limit := []byte{0}, int64(firstPageKeys)
	for missed := 0; ; {
		page, err := readPage(ctx, fresh, &pb.RangeRequest{Key: from, RangeEnd: []byte{0}, Limit: limit})
		if status.Code(err) == codes.ResourceExhausted && limit > 1 {
			limit = max(1, limit/8)
			continue
		} else if err != nil {
			return err
		}
		same := &pb.RangeRequest{Key: from, RangeEnd: []byte{0}, Limit: int64(len(page.Kvs)) + 1, Revision: page.Header.Revision}
		if page.More {
			same.RangeEnd = append(slices.Clip(page.Kvs[len(page.Kvs)-1].Key), 0)
		}
		was, err := readPage(ctx, old, same)
		switch cause := rpctypes.Error(err); {
		case errors.Is(cause, rpctypes.ErrCompacted) && missed < tries:
			missed++
			continue
		case errors.Is(cause, rpctypes.ErrFutureRev):
			return cmp.Or(findOldDifference(ctx, old, fresh), differ("the revision", "a lower one", fmt.Sprint(same.Revision)))
		case errors.Is(cause, rpctypes.ErrCompacted):
			return cmp.Or(findOldDifference(ctx, old, fresh), fmt.Errorf("the old cluster does not have the copy's revision %d: %w", same.Revision, cause))
		case err != nil:
			return err
		}
		for i := range max(len(was.Kvs), len(page.Kvs)) {
			if a, b := nth(was.Kvs, i), nth(page.Kvs, i); !proto.Equal(a, b) {
				return keyDiffers(a, b)
			}
		}
		if !page.More {
			return nil
		}
		from, missed = same.RangeEnd, 0
		limit = max(1, min(2*limit, mostPageKeys, limit*pageBytes/int64(proto.Size(page))))
	}
}

// findOldDifference names a key where the clusters share no revision. One that the old cluster last wrote at a
// revision which the copy has reached must be the same there.
func findOldDifference(ctx context.Context, old, fresh *clientv3.Client) error {
	for from := []byte{0}; ; {
		page, err := readPage(ctx, fresh, &pb.RangeRequest{Key: from, RangeEnd: []byte{0}, Limit: mostPageKeys, KeysOnly: true})
		if err != nil || len(page.Kvs) == 0 {
			return err
		}
		end := append(slices.Clip(page.Kvs[len(page.Kvs)-1].Key), 0)
		was, err := readPage(ctx, old, &pb.RangeRequest{Key: from, RangeEnd: end, Limit: 2 * mostPageKeys, KeysOnly: true})
		if err != nil {
			return err
		}
		for _, kv := range was.Kvs {
			i, found := slices.BinarySearchFunc(page.Kvs, kv.Key, func(kv *mvccpb.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
			if kv.ModRevision <= page.Header.Revision && (!found || page.Kvs[i].ModRevision != kv.ModRevision) {
				return keyDiffers(kv, nth(page.Kvs, i))
			}
		}
		from = end
	}
}

func nth[T any](all []*T, i int) *T {
	if i < len(all) {
		return all[i]
	}
	return nil
}

// facts describes some things that have no revisions, by their names.
type facts map[string]string

func factsOf(ctx context.Context, read func(context.Context, *clientv3.Client) (facts, error), old, fresh *clientv3.Client) (was, is facts, _ error) {
	both, ctx := errgroup.WithContext(readingCopy(ctx))
	both.Go(func() (err error) { was, err = read(ctx, old); return err })
	both.Go(func() (err error) { is, err = read(ctx, fresh); return err })
	err := both.Wait()
	return was, is, err
}

// differences are by their text.
func differences(was, is facts) map[string]error {
	found := map[string]error{}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is)) {
		if was[name] != is[name] {
			err := differ(name, was[name], is[name])
			found[err.Error()] = err
		}
	}
	return found
}

func firstOf(differences map[string]error) error {
	if len(differences) == 0 {
		return nil
	}
	return differences[slices.Min(slices.Collect(maps.Keys(differences)))]
}

// compareLasting is for what may change as it is read. A difference counts if it is the same each time that the copy has caught up.
func (t *attempt) compareLasting(ctx context.Context, leader oldMember, read func(context.Context, *clientv3.Client) (facts, error)) error {
	const rounds = 5
	var lasting map[string]error
	for round := 0; round == 0 || round < rounds && len(lasting) > 0; round++ {
		if _, err := t.catchUp(ctx, leader); err != nil {
			return err
		}
		was, is, err := factsOf(ctx, read, leader.client, t.comparing.copy)
		if err != nil {
			return err
		}
		now := differences(was, is)
		maps.DeleteFunc(now, func(text string, _ error) bool { return round > 0 && lasting[text] == nil })
		lasting = now
	}
	return firstOf(lasting)
}

// catchUp commits an entry in the old cluster, and returns when the copy has it, and the same events up to it.
func (t *attempt) catchUp(ctx context.Context, leader oldMember) (oldMember, error) {
	before, err := leader.again(ctx)
	if err == nil {
		leader, err = leader.barrier(ctx)
	}
	if err != nil {
		return leader, err
	}
	state, err := t.awaitCopy(ctx, leader.applied())
	if err != nil {
		return leader, err
	}
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	reached := fleet.Revision(before.Header.Revision)
	return leader, t.comparing.reach(ctx, reached, min(reached, state.Revision))
}

// briefly bounds a small call.
func briefly[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	return call(ctx)
}

func leaseName(id clientv3.LeaseID) string { return fmt.Sprintf("the lease %x", int64(id)) }

func leasesOf(ctx context.Context, c *clientv3.Client) (facts, error) {
	list, err := briefly(ctx, c.Leases)
	if err != nil {
		return nil, err
	}
	all := facts{}
	for _, l := range list.Leases {
		all[leaseName(l.ID)] = "it"
	}
	return all, nil
}

func leasesWithTTLs(ctx context.Context, c *clientv3.Client) (facts, error) {
	const atOnce = 32
	list, err := briefly(ctx, c.Leases)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	all := facts{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for _, l := range list.Leases {
		calls.Go(func() error {
			left, err := briefly(ctx, func(ctx context.Context) (*clientv3.LeaseTimeToLiveResponse, error) { return c.TimeToLive(ctx, l.ID) })
			if err == nil && left.GrantedTTL > 0 {
				mu.Lock()
				defer mu.Unlock()
				all[leaseName(l.ID)] = fmt.Sprintf("a TTL of %d s", left.GrantedTTL)
			}
			return err
		})
	}
	return all, calls.Wait()
}

// usersOf can't read passwords. Each change of one raises the revision.
func usersOf(ctx context.Context, c *clientv3.Client) (facts, error) {
	state, stateErr := briefly(ctx, c.AuthStatus)
	users, usersErr := briefly(ctx, c.UserList)
	roles, rolesErr := briefly(ctx, c.RoleList)
	if err := cmp.Or(stateErr, usersErr, rolesErr); err != nil {
		return nil, err
	}
	all := facts{"whether auth is on, or its revision,": fmt.Sprintf("%t at %d", state.Enabled, state.AuthRevision)}
	for _, name := range users.Users {
		user, err := briefly(ctx, func(ctx context.Context) (*clientv3.AuthUserGetResponse, error) { return c.UserGet(ctx, name) })
		if err != nil {
			return nil, err
		}
		all[fmt.Sprintf("the user %.200q", name)] = fmt.Sprintf("the roles %q", user.Roles)
	}
	for _, name := range roles.Roles {
		role, err := briefly(ctx, func(ctx context.Context) (*clientv3.AuthRoleGetResponse, error) { return c.RoleGet(ctx, name) })
		if err != nil {
			return nil, err
		}
		var rights []string
		if name == "root" { // it may do anything, which some versions list and others don't
			role.Perm = nil
		}
		for _, p := range role.Perm {
			rights = append(rights, fmt.Sprintf("%s %q to %q", p.PermType, p.Key, p.RangeEnd))
		}
		slices.Sort(rights)
		all[fmt.Sprintf("the role %.200q", name)] = fmt.Sprint("the rights ", rights)
	}
	return all, nil
}
