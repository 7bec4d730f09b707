package adopter

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-semver/semver"
	"github.com/dustin/go-humanize"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/durable"
	"requorum/internal/node/oldetcd"
	"requorum/internal/wire/api"
)

// surveyTimeout leaves time for a member or two that does not answer.
const surveyTimeout = 20 * time.Second

func checkSource(s adoption.Source) error {
	if len(s.Endpoints) == 0 {
		return fleet.Refuse(fleet.Invalid, "give the old cluster's client URLs")
	}
	for _, endpoint := range s.Endpoints {
		if strings.ContainsAny(endpoint, "@?") { // which is not repeated, since it may have a password
			return fleet.Refuse(fleet.Invalid, "the old cluster's URLs can have no login and no query: give the user and the password by themselves")
		}
		u, err := url.Parse(endpoint)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Port() == "" || endpoint != u.Scheme+"://"+u.Host || !strings.HasPrefix(s.Endpoints[0], u.Scheme+":") {
			return fleet.Refuse(fleet.Invalid, "the old cluster's URLs must all look like http://HOST:PORT, or all like https://HOST:PORT, and one is %.80q", endpoint)
		}
	}
	if (s.User == "") != (s.Password == "") {
		return fleet.Refuse(fleet.Invalid, "give both a user and a password, or neither")
	}
	_, clientErr := oldetcd.TLS(s.Client)
	_, peerErr := oldetcd.TLS(s.Peer)
	return cmp.Or(clientErr, peerErr)
}

// survey looks for any reason not to adopt the old cluster, and changes nothing there. was is the name's last adoption.
func (a *Adopter) survey(ctx context.Context, req api.AdoptRequest, id uint64, was adoption.Record) (adoption.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	req.Spec.Seed = nil
	r, old := adoption.Record{Spec: req.Spec, Source: req.Source}, newOldCluster(req.Source, id)
	defer old.close()
	if id == 0 {
		return r, fleet.Refuse(fleet.OutOfReach, "the operator %s can't reach the old cluster: %v", a.Self, cmp.Or(old.answers(ctx), errors.New("no etcd answers there")))
	}
	listed, err := old.members(ctx)
	if errors.Is(err, context.DeadlineExceeded) { // the first call also waits for its connection
		listed, err = old.members(ctx)
	}
	if err == nil {
		err = old.checkRights(ctx)
	}
	if isDenial(err) {
		return r, fleet.Refuse(fleet.Denied, "an adoption needs root's rights in the old cluster, by a password or a certificate: %v", err)
	} else if err != nil {
		return r, fleet.Refuse(fleet.OutOfReach, "the old cluster does not answer with a quorum: %v", err)
	}
	if was.Stage.Seated() {
		if peersOnRecord(was).Excludes(peersOf(listed)) {
			return r, alreadyAdopting(was)
		}
		listed = was.Split(listed).Real
	}
	r.OldID, r.OldPeers = id, peersOf(listed)
	if other := a.adopting(r); other != "" {
		return r, fleet.Refuse(fleet.Duplicate, "that cluster is already being adopted, as %s", other)
	}
	var bytes int64
	states := old.states(ctx, listed)
	for _, m := range listed {
		s := states[m.ID]
		if err := checkMember(m, s.StatusResponse); err != nil {
			return r, err
		}
		bytes = max(bytes, s.DbSize)
		if r.Version == "" || semver.New(s.Version).LessThan(*semver.New(r.Version)) {
			r.Version = s.Version
		}
		// So that one URL is enough to give, and its member may die.
		if more := append(slices.Clip(r.Source.Endpoints), s.url); !slices.Contains(r.Source.Endpoints, s.url) && checkSource(adoption.Source{Endpoints: more}) == nil {
			r.Source.Endpoints = more
		}
	}
	if err := old.checkPatches(ctx, states); err != nil {
		if tooEarly, refused := errors.AsType[fatal](err); refused {
			return r, tooEarly.Refusal
		}
		return r, fleet.Refuse(fleet.OutOfReach, "the old cluster does not say whether it has auth on: %v", err)
	}
	r.Source.Logins, err = checkLogins(ctx, r.Source)
	if err := cmp.Or(err, old.checkV2(ctx), checkPeerPorts(ctx, r)); err != nil || was.Stage.Seated() {
		return r, err
	}
	return r, cmp.Or(a.checkSpace(r.Spec, bytes), a.CheckAdoptee(ctx, r.Spec, bytes))
}

func isDenial(err error) bool {
	return slices.ContainsFunc([]error{rpctypes.ErrPermissionDenied, rpctypes.ErrUserEmpty, rpctypes.ErrUserNotFound, rpctypes.ErrAuthFailed},
		func(denial error) bool { return errors.Is(rpctypes.Error(err), denial) })
}

// adopting returns the name of another adoption of the same old cluster. Clusters that were set up alike have the same ID.
func (a *Adopter) adopting(r adoption.Record) fleet.ClusterName {
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, other := range a.records {
		if name != r.Spec.Name && other.Stage.Seated() && other.OldID == r.OldID && slices.Contains(r.OldPeers, other.OldPeers[0]) {
			return name
		}
	}
	return ""
}

func checkMember(m adoption.Member, s *pb.StatusResponse) error {
	name := cmp.Or(m.Name, fmt.Sprintf("%x", uint64(m.ID)))
	switch {
	case strings.HasPrefix(m.Name, adoption.SeatPrefix):
		return fleet.Refuse(fleet.Duplicate, "the old cluster's member %s belongs to another adoption. If that has ended, remove it with `etcdctl member remove %x`", name, uint64(m.ID))
	case m.Learner:
		return fleet.Refuse(fleet.Busy, "the old cluster has the learner %s, and etcd allows only one: promote or remove it", name)
	case s == nil:
		return fleet.Refuse(fleet.OutOfReach, "the old member %s does not answer at any client URL: start it or remove it, or add its URL to the others", name)
	case len(s.Errors) > 0:
		return fleet.Refuse(fleet.Mismatch, "the old member %s reports %s", name, strings.TrimSpace(s.Errors[0]))
	}
	v, err := semver.NewVersion(s.Version)
	if own := semver.New(version.Version); err != nil || v.LessThan(version.V3_5) || own.LessThan(semver.Version{Major: v.Major, Minor: v.Minor}) {
		return fleet.Refuse(fleet.Mismatch, "the old member %s runs etcd %s, and only 3.5 to %s can be adopted", name, s.Version, version.Cluster(version.Version))
	}
	return nil
}

// checkSpace is for the quota, and for the snapshot that passes through this operator's disk.
func (a *Adopter) checkSpace(spec fleet.Spec, bytes int64) error {
	size := func(n int64) string { return humanize.IBytes(uint64(n)) }
	if quota := spec.Tuning.Quota(); bytes >= quota {
		return fleet.Refuse(fleet.Invalid, "the old database has %s, and the quota is %s: give a larger one", size(bytes), size(quota))
	}
	if disk := durable.DiskOf(filepath.Dir(a.Scratch)); !disk.Takes(bytes, room.Choice) {
		return fleet.Refuse(fleet.Busy, "the old database has %s, and the disk of the operator %s can spare %s for its snapshot", size(bytes), a.Self, size(disk.Spare(room.Choice)))
	}
	return nil
}

func checkPeerPorts(ctx context.Context, r adoption.Record) error {
	peers, err := newPeerPorts(ctx, r)
	if err != nil {
		return err
	}
	defer peers.client.CloseIdleConnections()
	for _, peer := range r.OldPeers {
		if _, err := peers.view(ctx, peer); err != nil {
			return fleet.Refuse(fleet.OutOfReach, "the old cluster's peer port does not answer %s, which needs a peer certificate for that address if it has TLS: %v", peers.host, err)
		}
	}
	return nil
}

// get asks a client port over plain HTTP, which unlike gRPC says why it failed.
func (o *oldCluster) get(ctx context.Context, url string, reply any) error {
	config, err := oldetcd.TLS(o.Client)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(reply) // a path that is not served has no reply
	return nil
}

// answers fails unless some member takes a connection.
func (o *oldCluster) answers(ctx context.Context) (err error) {
	for _, endpoint := range o.Endpoints {
		if err = o.get(ctx, endpoint+"/version", new(any)); err == nil {
			break
		}
	}
	return err
}

func (o *oldCluster) checkRights(ctx context.Context) error {
	client, err := o.any()
	if err == nil {
		_, err = client.UserList(ctx)
	}
	return err
}

// checkV2 finds the keys of etcd 3.5's v2 API, which are in no snapshot.
func (o *oldCluster) checkV2(ctx context.Context) error {
	for _, endpoint := range o.Endpoints {
		var root struct {
			Node struct{ Nodes []struct{ Key string } }
		}
		if o.get(ctx, endpoint+"/v2/keys", &root) == nil && len(root.Node.Nodes) > 0 {
			return hasV2(root.Node.Nodes[0].Key)
		}
	}
	return nil
}

func hasV2(key string) *fleet.Refusal {
	return fleet.Refuse(fleet.Diverged, "the old cluster has keys of the v2 API, such as %.200q, which etcd 3.7 can't hold: move or delete them first", key)
}
