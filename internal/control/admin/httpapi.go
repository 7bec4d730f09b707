package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rollout"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

const maxAPIBody = 64 << 10

// A route is one operation of the HTTP API. It admits the callers of the call that it stands for.
type route struct {
	admit func(*http.Request) (context.Context, error)
	serve func(context.Context, *http.Request) (any, error)
}

func (s *Server) routes() map[string]route {
	return map[string]route{
		"GET /api/v1/clusters":                      {api.GetStatus.Admit, s.listClusters},
		"GET /api/v1/clusters/{name}":               {api.GetStatus.Admit, s.getCluster},
		"PUT /api/v1/clusters/{name}":               {api.Apply.Admit, s.putCluster},
		"DELETE /api/v1/clusters/{name}":            {api.Delete.Admit, s.deleteCluster},
		"POST /api/v1/clusters/{name}/certificates": {api.AdmitTenant.Admit, s.certify},
		"GET /api/v1/events":                        {api.ListEvents.Admit, s.getEvents},
		"GET /api/v1/copies":                        {api.ListCopies.Admit, s.getCopies},
		"GET /api/v1/top":                           {api.GetTop.Admit, s.getTop},
		"GET /api/v1/usage":                         {api.GetUsage.Admit, s.getUsage},
		"GET /api/v1/authority":                     {api.GetAuthority.Admit, s.getAuthority},
		"GET /api/v1/upgrade":                       {api.GetUpgrade.Admit, s.getUpgrade},
		"POST /api/v1/upgrade/finish":               {api.FinishUpgrade.Admit, s.postFinish},
		"GET /api/v1/rollout":                       {api.GetRollout.Admit, s.getRollout},
		"POST /api/v1/rollout/start":                {api.OrderRollout.Admit, s.postRollout(api.StartRollout)},
		"POST /api/v1/rollout/pause":                {api.OrderRollout.Admit, s.postRollout(api.PauseRollout)},
		"POST /api/v1/rollout/resume":               {api.OrderRollout.Admit, s.postRollout(api.ResumeRollout)},
		"POST /api/v1/rollout/undo":                 {api.OrderRollout.Admit, s.postRollout(api.UndoRollout)},
		"POST /api/v1/rollout/end":                  {api.OrderRollout.Admit, s.postRollout(api.EndRollout)},
		"POST /api/v1/tickets":                      {api.DrawTicket.Admit, s.postTicket},
	}
}

func (s *Server) mountAPI(mux *http.ServeMux) {
	for pattern, r := range s.routes() {
		mux.Handle(pattern, r)
	}
	mux.Handle("GET /api/v1/openapi.yaml", rpc.ForViewers(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = io.WriteString(w, client.OpenAPI) // the caller may have gone
	})))
}

func (r route) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var reply any
	ctx, err := r.admit(request)
	if err == nil {
		request.Body = http.MaxBytesReader(w, request.Body, maxAPIBody)
		reply, err = r.serve(ctx, request)
	}
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		answer := errorOf(err)
		w.WriteHeader(answer.Status)
		reply = answer
	}
	_ = json.NewEncoder(w).Encode(reply) // the caller may have gone
}

func errorOf(err error) client.Error {
	refusal, refused := errors.AsType[*fleet.Refusal](err)
	if !refused {
		return client.Error{Status: http.StatusServiceUnavailable, Reason: "unavailable", Detail: err.Error()}
	}
	statuses := map[fleet.Reason]int{fleet.Invalid: http.StatusBadRequest, fleet.Denied: http.StatusForbidden, fleet.NotFound: http.StatusNotFound}
	return client.Error{Status: cmp.Or(statuses[refusal.Reason], http.StatusConflict), Reason: string(refusal.Reason), Detail: refusal.Detail}
}

// onlyParameters keeps a mistyped filter from selecting everything.
func onlyParameters(r *http.Request, names ...string) error {
	given, err := url.ParseQuery(r.URL.RawQuery)
	for _, name := range names {
		given.Del(name)
	}
	switch {
	case err == nil && len(given) == 0:
		return nil
	case len(names) == 0:
		return fleet.Refuse(fleet.Invalid, "this call takes no parameter, and it has %.80q", r.URL.RawQuery)
	case len(names) == 1:
		return fleet.Refuse(fleet.Invalid, "the only parameter of this call is %s, and it has %.80q", names[0], r.URL.RawQuery)
	}
	return fleet.Refuse(fleet.Invalid, "the only parameters of this call are %s, and it has %.80q", strings.Join(names, " and "), r.URL.RawQuery)
}

func nameIn(r *http.Request) fleet.ClusterName { return fleet.ClusterName(r.PathValue("name")) }

func (s *Server) present(c fleet.Cluster) client.Cluster {
	row := s.Inspector.Summary(c)
	return client.Cluster{
		Name: string(c.Spec.Name), UID: string(c.UID), Spec: fleetfile.Written(c.Spec),
		Status: client.Status{State: string(row.State), Generation: int(row.Generation), Voters: row.Voters, Bytes: row.Bytes, Release: rollout.Names(s.programsOf(&c))},
	}
}

func (s *Server) listClusters(ctx context.Context, r *http.Request) (any, error) {
	selectors := r.URL.Query()["label"]
	if err := cmp.Or(onlyParameters(r, "label"), fleet.CheckSelectors(selectors), s.Store.Sync(ctx)); err != nil {
		return nil, err
	}
	list := client.ClusterList{Clusters: []client.Cluster{}}
	for record := range s.Store.Each {
		if record.Spec.Labels.Match(selectors) {
			list.Clusters = append(list.Clusters, s.present(record.Cluster))
		}
	}
	return list, nil
}

// getCluster looks at no other, since a platform may poll each of thousands.
func (s *Server) getCluster(ctx context.Context, r *http.Request) (any, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return nil, err
	}
	record, found := s.Store.Peek(nameIn(r))
	if !found {
		return nil, fleet.Refuse(fleet.NotFound, "there is no cluster named %.80q", nameIn(r))
	}
	return s.present(record.Cluster), nil
}

func (s *Server) putCluster(ctx context.Context, r *http.Request) (any, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "the request can't be read: %v", err)
	}
	spec, err := fleetfile.ParseCluster(nameIn(r), body)
	if err != nil {
		return nil, err
	}
	if _, err := s.apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}}); err != nil {
		return nil, err
	}
	return s.getCluster(ctx, r)
}

func (s *Server) deleteCluster(ctx context.Context, r *http.Request) (any, error) {
	uid := fleet.ClusterUID(r.URL.Query().Get("uid"))
	if uid == "" {
		return nil, fleet.Refuse(fleet.Invalid, "add ?uid= and the cluster's UID, so that a later cluster of the same name is safe")
	}
	record, err := s.get(ctx, nameIn(r))
	if err != nil && fleet.ReasonOf(err) != fleet.NotFound {
		return nil, err
	}
	last := backupImpossible
	if record.UID == uid && record.WhyNoLastBackup(s.Inspector.Summary(record.Cluster).State == message.Degraded) == "" {
		last = backupTaken
		if _, err := s.backUp(ctx, api.BackUpRequest{ClusterRef: message.ClusterRef{Cluster: nameIn(r), UID: uid}, KeepAll: true}); err != nil {
			return nil, errors.New("it was not deleted, since its last backup failed: " + err.Error())
		}
	}
	return s.orderDeletion(ctx, api.DeleteRequest{Cluster: nameIn(r), UID: uid}, last)
}

func (s *Server) certify(ctx context.Context, r *http.Request) (any, error) {
	var req client.CertificateRequest
	strict := json.NewDecoder(r.Body)
	strict.DisallowUnknownFields()
	if err := strict.Decode(&req); err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "the request can't be read: %v", err)
	}
	key, _ := pem.Decode([]byte(req.PublicKey))
	if key == nil || key.Type != "PUBLIC KEY" {
		return nil, fleet.Refuse(fleet.Invalid, "publicKey must be a PEM block of type PUBLIC KEY, as `openssl pkey -pubout` prints")
	}
	if _, err := x509.ParsePKIXPublicKey(key.Bytes); err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "publicKey can't be read: %v", err)
	}
	reply, err := s.admitTenant(ctx, api.TenantRequest{Cluster: nameIn(r), PublicKey: key.Bytes, User: req.User})
	return client.Certificate{Endpoints: []string{"https://" + reply.Endpoint}, CACert: string(reply.Signed.CA), Cert: string(reply.Signed.Cert)}, err
}

func (s *Server) getEvents(ctx context.Context, r *http.Request) (any, error) {
	since, badSince := timeIn(r, "since")
	if err := cmp.Or(onlyParameters(r, "cluster", "since"), badSince); err != nil {
		return nil, err
	}
	events, err := s.listEvents(ctx, fleet.ClusterName(r.URL.Query().Get("cluster")))
	list := client.EventList{Events: []client.Event{}}
	for _, e := range events {
		if !e.At.Before(since) {
			list.Events = append(list.Events, client.Event{At: e.At, By: e.By, Cluster: string(e.Cluster), What: e.What})
		}
	}
	return list, err
}

func (s *Server) postTicket(ctx context.Context, _ *http.Request) (any, error) {
	ticket, err := s.Store.Ticket(ctx)
	return client.Ticket{Ticket: fmt.Sprint(int64(ticket))}, err
}
