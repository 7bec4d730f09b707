package orchestrator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// CallTimeout is how long a caller waits for the scheduler. The call may take effect after that.
const CallTimeout = 60 * time.Second

// The Scheduler interface on the wire.
var (
	// DoCall streams Progress.
	DoCall       = rpc.New[Call, Progress]("scheduler/do", pki.Operator, pki.Platform)
	ListVolumes  = rpc.New[Cursor, Page[Volume]]("scheduler/volumes", readers...)
	ListMachines = rpc.New[Cursor, Page[Machine]]("scheduler/machines", readers...)
	MakeEndpoint = rpc.New[fleet.ClusterName, string]("scheduler/endpoint", pki.Operator, pki.Platform, pki.Admin)

	readers = []pki.Role{pki.Operator, pki.Platform, pki.Admin, pki.Viewer}
)

// Progress is sent empty when a call leaves the queue, and again with its outcome.
type Progress struct {
	Volume *Volume `json:"volume,omitempty"`
	Error  string  `json:"error,omitempty"`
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

func (c client) Do(ctx context.Context, call Call, begun func()) (Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	body, err := DoCall.Open(ctx, c.http, c.addr, call)
	if err != nil {
		return Volume{}, err
	}
	defer body.Close()
	for replies := json.NewDecoder(body); ; {
		var p Progress
		switch err := replies.Decode(&p); {
		case err != nil:
			return Volume{}, fmt.Errorf("%s %s: %w", call.Verb, call.Volume, err)
		case p.Error != "":
			return Volume{}, errors.New(p.Error)
		case p.Volume != nil:
			return *p.Volume, nil
		case begun != nil:
			begun()
		}
	}
}

func (c client) Volumes(ctx context.Context) ([]Volume, error) { return list(ctx, c, ListVolumes) }

func (c client) Machines(ctx context.Context) ([]Machine, error) { return list(ctx, c, ListMachines) }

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
		if all, at = append(all, page.Items...), page.Next; at == "" {
			return all, nil
		}
	}
}
