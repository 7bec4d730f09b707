package gate

import (
	"context"
	"errors"
	"net/http"
	"time"

	"google.golang.org/grpc"

	"requorum/internal/api"
)

// A silent stream ends when its gate has been shut for longer than an election takes, or when no
// quorum can be proved, so that its client goes elsewhere. Its proofs may be as old as silentProof.
const streamCheckEvery, streamPatience, silentProof = 2 * time.Second, 3 * time.Second, 5 * time.Second

// Stream is the gate for streams: it checks every message, in both directions.
func (g *Gate) Stream(srv any, inner grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := g.Await(inner.Context(), patience); err != nil {
		return refuse(inner.Context(), err)
	}
	s := &stream{ServerStream: inner, gate: g}
	s.ctx, s.cancel = context.WithCancelCause(inner.Context())
	defer s.cancel(nil)
	go s.endWhenShut()
	err := handler(srv, s)
	if shut, ok := errors.AsType[shutError](context.Cause(s.ctx)); ok {
		return refuse(s.ctx, shut.error)
	}
	return err
}

// shutError marks a stream that the gate ended.
type shutError struct{ error }

type stream struct {
	grpc.ServerStream
	gate   *Gate
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	if err := s.pass(s.gate.Enter(s.ctx)); err != nil {
		return err
	}
	readLocally(m)
	return nil
}

func (s *stream) SendMsg(m any) error {
	if err := s.pass(s.gate.push(s.ctx)); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(m)
}

// pass ends the stream at its first refusal. A watch that went on would have a gap.
func (s *stream) pass(shut error) error {
	if shut != nil {
		s.cancel(shutError{shut})
	}
	return s.ctx.Err()
}

func (s *stream) endWhenShut() {
	tick := time.NewTicker(streamCheckEvery)
	defer tick.Stop()
	for s.pass(s.gate.Await(s.ctx, streamPatience)) == nil && s.pass(s.gate.proof.since(s.ctx, api.Now().Add(-silentProof))) == nil {
		select {
		case <-tick.C:
		case <-s.ctx.Done():
		}
	}
}

// HTTP is the gate for plain HTTP requests that show no keys, such as /health and /metrics.
func (g *Gate) HTTP(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.Enter(r.Context()); err != nil {
			http.Error(w, "requorum: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}
