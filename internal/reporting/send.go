// Package reporting carries an agent's reports to one operator, and has both ends of that.
//
// Single calls go back and forth until the operator has the whole picture and can date it. After
// that the changes go as a stream, which nothing answers until it ends.
package reporting

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// ackTimeout is how long an operator has to acknowledge a call or a stream that has ended.
	ackTimeout = 2 * time.Second
	// streamFor is how long a sender goes without word from the operator. One that has stalled finds no
	// backlog all the same: it ends a stream at the first report that is old.
	streamFor = 15 * time.Second
	// The sender's clock may run faster than the operator's, by up to one part in drift.
	drift = 500
)

// Hints describes every volume on a machine.
type Hints = map[fleet.VolumeID]api.VolumeHint

// Sender keeps one operator up to date.
type Sender struct {
	Client   *http.Client
	Operator string
	// Due asks for a report, and Hints returns a map, never nil, that nobody changes afterwards.
	Due   <-chan struct{}
	Hints func() Hints

	// known is what the operator has been sent, or nil if it needs everything.
	known Hints
	// stamp is from its last acknowledgement, which came at stamped.
	stamp   int64
	stamped time.Time
	// resting is as that acknowledgement asked, and sent is the time of the last report.
	resting bool
	sent    time.Time
}

// Run sends reports until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-s.Due:
		case <-ctx.Done():
			return
		}
		err := s.call(ctx)
		if err == nil && s.known == nil {
			err = s.call(ctx) // the operator could not date the first
		}
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("can't report", "operator", s.Operator, "err", err)
		}
		failing = err != nil
		for s.known != nil {
			s.stream(ctx)
		}
	}
}

// canWait reports whether this beat may be left out: nothing has changed, not even a floor, and the
// next one comes in time. A machine's members speak together on every other beat, so half can.
func (s *Sender) canWait(now Hints) bool {
	return s.resting && time.Since(s.sent) < api.ReportEvery*5/4 && maps.Equal(s.known, now)
}

// next returns the difference between the newest state and the last one sent.
func (s *Sender) next(now Hints) api.Report {
	var echo int64
	if since := time.Since(s.stamped); s.stamp != 0 {
		echo = s.stamp + int64(since-since/drift)
	}
	report := api.Changes(s.known, now)
	s.known, s.sent, report.Echo = now, time.Now(), echo
	return report
}

func (s *Sender) acknowledged(ack api.ReportAck, err error) {
	if err == nil {
		s.stamp, s.stamped, s.resting = ack.Stamp, time.Now(), ack.Rest
	}
	if err != nil || ack.WantFull {
		s.known = nil
	}
}

func (s *Sender) call(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ackTimeout)
	defer cancel()
	ack, err := api.SendReport.Call(ctx, s.Client, s.Operator, s.next(s.Hints()))
	s.acknowledged(ack, err)
	return err
}

// stream sends each report that falls due, for streamFor or until the operator ends the call.
func (s *Sender) stream(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, streamFor+2*api.ReportEvery+ackTimeout)
	defer cancel()
	in, out := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		defer out.Close()
		var frames api.ReportWriter
		// It ends just after a report, so that the next stream is open before another is due.
		for began := time.Now(); s.sent.Sub(began) < streamFor; {
			select {
			case <-s.Due:
			case <-ctx.Done():
				return
			}
			now := s.Hints()
			if s.canWait(now) {
				continue
			}
			if _, err := out.Write(frames.Frame(s.next(now))); err != nil {
				return
			}
		}
	}()
	ack, err := api.StreamReports.Upload(ctx, s.Client, s.Operator, in)
	cancel()
	_ = in.Close() // never fails
	<-written
	s.acknowledged(ack, err)
}
