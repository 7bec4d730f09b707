package adopter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/oldetcd"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// compare reads both clusters whole while the old one serves, and leaves their later changes being compared.
func (t *attempt) compare(life, ctx context.Context, old adoption.Membership) (err error) {
	if _, differs := errors.AsType[fatal](t.comparing.failure()); differs {
		return t.comparing.failure()
	}
	t.comparing.stop()
	leader, err := t.old.leader(ctx, old.Real)
	if err == nil {
		err = t.old.learnLeastTTL(ctx) // which can't be done behind the fence
	}
	if err != nil {
		return err
	}
	if t.comparing, err = t.newComparison(life); err != nil {
		return err
	}
	err = t.comparing.follow(ctx, leader.client)
	if err == nil {
		err = t.compareKeys(ctx, leader)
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
				all[leaseName(l.ID)] = fmt.Sprintf("a TTL of %d s", max(left.GrantedTTL, ownLeastTTL))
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
