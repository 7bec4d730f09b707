package orchestrator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// CallTimeout is how long a caller waits for the scheduler. The call may take effect after that.
const CallTimeout = 60 * time.Second

// The Scheduler interface on the wire.
var (
	// DoCall streams Progress.
	DoCall       = rpc.New[scheduling.Call, Progress]("scheduler/do", pki.Operator, pki.Platform).Version(2)
	VoidCall     = rpc.New[rpc.None, rpc.None]("scheduler/void", pki.Operator, pki.Platform)
	GetVolume    = rpc.New[fleet.VolumeID, scheduling.Volume]("scheduler/volume", readers...)
	ListVolumes  = rpc.New[Cursor, Page[scheduling.Volume]]("scheduler/volumes", readers...)
	ListMachines = rpc.New[Cursor, Page[scheduling.Machine]]("scheduler/machines", readers...)
	WatchCall    = rpc.New[Mark, Changes]("scheduler/watch", readers...)
	MakeEndpoint = rpc.New[fleet.ClusterName, string]("scheduler/endpoint", pki.Operator, pki.Platform, pki.Admin)

	readers = []pki.Role{pki.Operator, pki.Platform, pki.Admin, pki.Viewer}
)

// Progress is sent empty when a call leaves the queue, and again with its outcome.
type Progress struct {
	Volume *scheduling.Volume `json:"volume,omitempty"`
	Error  string             `json:"error,omitempty"`
}

// Cursor is a place in a listing; empty for its start.
type Cursor string

// Page is part of a listing. Next is empty on the last.
type Page[T any] struct {
	Items []T    `json:"items"`
	Next  Cursor `json:"next,omitempty"`
}

type client struct {
	http *http.Client
	addr string
}

// Dial returns the scheduler at host:port. It connects on first use.
func Dial(creds *pki.Credentials, addr string) Scheduler {
	return client{rpc.NewClient(creds, pki.Platform), addr}
}

func (c client) Do(ctx context.Context, call scheduling.Call, begun func()) (scheduling.Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	body, err := DoCall.Open(ctx, c.http, c.addr, call)
	if err != nil {
		return scheduling.Volume{}, err
	}
	defer body.Close()
	for replies := json.NewDecoder(body); ; {
		var p Progress
		switch err := replies.Decode(&p); {
		case err != nil:
			return scheduling.Volume{}, fmt.Errorf("%s %s: %w", call.Verb, call.Volume, err)
		case p.Error != "":
			return scheduling.Volume{}, errors.New(p.Error)
		case p.Volume != nil:
			return *p.Volume, nil
		case begun != nil:
			begun()
		}
	}
}

func (c client) VoidCalls(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	_, err := VoidCall.Call(ctx, c.http, c.addr, rpc.None{})
	return err
}

func (c client) Volume(ctx context.Context, id fleet.VolumeID) (scheduling.Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return GetVolume.Call(ctx, c.http, c.addr, id)
}

func (c client) Volumes(ctx context.Context) ([]scheduling.Volume, error) {
	return list(ctx, c, ListVolumes)
}

func (c client) Machines(ctx context.Context) ([]scheduling.Machine, error) {
	return list(ctx, c, ListMachines)
}

func (c client) Watch(ctx context.Context, after Mark) (Changes, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return WatchCall.Call(ctx, c.http, c.addr, after)
}

func (c client) Endpoint(ctx context.Context, cluster fleet.ClusterName) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return MakeEndpoint.Call(ctx, c.http, c.addr, cluster)
}

func list[T any](ctx context.Context, c client, method rpc.Method[Cursor, Page[T]]) ([]T, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var all []T
	for at := Cursor(""); ; {
		page, err := method.Call(ctx, c.http, c.addr, at)
		if err != nil {
			return nil, err
		}
		all, at = append(all, page.Items...), page.Next
		if at == "" {
			return all, nil
		}
	}
}
