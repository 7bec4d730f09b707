package member

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
)

// snapshot sends the agent a snapshot file, for a backup.
func (m *member) snapshot(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	if err := m.gate.Enter(ctx); err != nil {
		return fleet.Refuse(fleet.Busy, "%v", err)
	}
	m.upkeep.downloads.RLock()
	defer m.upkeep.downloads.RUnlock()
	snapshot, sum := m.node.Backend().Snapshot(), sha256.New()
	defer snapshot.Close()
	if err := m.gate.Leave(ctx); err != nil {
		return fleet.Refuse(fleet.Busy, "%v", err)
	}
	out := impatientWriter{w}
	_, err := snapshot.WriteTo(io.MultiWriter(out, sum))
	if err == nil {
		_, err = out.Write(sum.Sum(nil))
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// A download holds a read transaction. A defragmentation would wait for that with the database locked.

// impatientWriter ends the agent's download if it stalls.
type impatientWriter struct{ http.ResponseWriter }

func (w impatientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(bodyTimeout)) // both protocols support it
	return w.ResponseWriter.Write(p)
}

var errStalledDownload = status.Error(codes.DeadlineExceeded, "requorum: the client has stopped reading its snapshot")

// download runs a tenant's, and ends it if it stalls.
func (m *member) download(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(srv any, s grpc.ServerStream) error {
		m.upkeep.downloads.RLock()
		defer m.upkeep.downloads.RUnlock()
		return handler(srv, impatientStream{s})
	}
}

type impatientStream struct{ grpc.ServerStream }

// SendMsg leaves a send that is stuck behind. Only the handler's return ends that.
func (s impatientStream) SendMsg(m any) error {
	sent := make(chan error, 1)
	go func() { sent <- s.ServerStream.SendMsg(m) }()
	select {
	case err := <-sent:
		return err
	case <-time.After(bodyTimeout):
		return errStalledDownload
	}
}

// betweenDownloads waits until there is none, and holds up no call meanwhile.
func (m *member) betweenDownloads(ctx context.Context, defragment func() error) error {
	if err := poll(ctx, func() (bool, error) { return m.upkeep.downloads.TryLock(), nil }); err != nil {
		return err
	}
	defer m.upkeep.downloads.Unlock()
	return defragment()
}

func (m *member) defragmentFor(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (reply any, err error) {
		err = m.betweenDownloads(ctx, func() (err error) {
			reply, err = handler(ctx, req)
			return err
		})
		return reply, err
	}
}
