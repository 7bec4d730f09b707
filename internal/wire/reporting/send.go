// Package reporting carries an agent's reports to one operator, and has both ends of that.
//
// They go by a line that the agent keeps open, which the calls between the two share, so that no
// recovery waits for a handshake. Over a path that can't carry a line, each report is a call.
package reporting

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// ackTimeout is how long an operator has to acknowledge a call.
	ackTimeout = 2 * time.Second
	// The sender's clock may run faster than the operator's, by up to one part in drift.
	drift = 500
	// The wait for a handshake grows by patienceFactor, up to mostPatience. That is enough for 10,000 agents and a tenth of a core.
	patienceFactor, mostPatience = 4, 3 * time.Minute
)

// Hints describes every volume on a machine.
type Hints = map[fleet.VolumeID]api.VolumeHint

// Sender keeps one operator up to date.
type Sender struct {
	// Links is from rpc.NewLinkClient, and Client is for single reports.
	Links, Client *http.Client
	Operator      string
	// Opened is told of each line, and its result is called when that ends. Calls answers the operator's.
	Opened func(*rpc.Line) (ended func())
	Calls  http.Handler
	// Due asks for a report, and Hints returns a map, never nil, that nobody changes afterwards.
	Due   <-chan struct{}
	Hints func() Hints
	// Sick, if set, is told whether the operator finds the machine's place so.
	Sick func(bool)
	// Room, if set, returns the machine's disk and memory.
	Room func() room.Machine
	// Strain, if set, returns how hard the machine is pressed.
	Strain func() strain.Reading
	// Answered, if set, is given each answer that comes by a line, with the operator's name.
	Answered func(fleet.OperatorID, api.ReportAck)
	// Sent, if set, is called for each report.
	Sent func()

	// patience is how long the next handshake may take, if the last took too long.
	patience time.Duration
	// known is what the operator has been sent, or nil if it needs everything.
	known       Hints
	knownRoom   room.Machine
	knownStrain strain.Reading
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
		line, err := s.dial(ctx)
		if errors.Is(err, rpc.ErrNoSuchCall) {
			if err = s.call(ctx); err == nil && s.known == nil {
				err = s.call(ctx) // the operator could not date the first
			}
		}
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("can't report", "operator", s.Operator, "err", err)
		}
		failing = err != nil
		if line != nil {
			s.use(ctx, line)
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
	if s.Room != nil && (report.Full || s.Room() != s.knownRoom) {
		s.knownRoom = s.Room()
		report.Room = s.knownRoom
	}
	if s.Strain != nil {
		if reading := s.Strain(); report.Full || reading.Differs(s.knownStrain) {
			s.knownStrain, report.Strain, report.Measured = reading, reading, true
		}
	}
	if s.Sent != nil {
		s.Sent()
	}
	s.known, s.sent, report.Echo = now, time.Now(), echo
	return report
}

func (s *Sender) acknowledged(ack api.ReportAck, err error) {
	if err == nil {
		s.stamp, s.stamped, s.resting = ack.Stamp, time.Now(), ack.Rest
	}
	if err == nil && s.Sick != nil {
		s.Sick(ack.Sick)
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

// dial is patient. An operator that has just started meets every agent at once, and would never finish a handshake
// if each were given up and begun again. So a try that it has accepted and not answered makes the next wait far longer.
func (s *Sender) dial(ctx context.Context) (*rpc.Line, error) {
	began, patience := time.Now(), max(s.patience, rpc.LineSilence)
	dialling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	line, err := api.OpenLine.DialLine(dialling, rpc.Patient(s.Links, patience), s.Operator, rpc.None{})
	s.patience = 0
	if err != nil && time.Since(began) >= rpc.LineSilence {
		s.patience = min(patienceFactor*patience, mostPatience)
		select {
		case <-time.After(rand.N(rpc.LineSilence / 2)):
		case <-ctx.Done():
		}
	}
	return line, err
}

// use sends each report that falls due, until the line ends.
func (s *Sender) use(ctx context.Context, line *rpc.Line) {
	defer s.Opened(line)()
	ctx, end := context.WithCancel(ctx)
	defer end()
	acks := make(chan api.ReportAck, 1)
	go func() {
		defer end()
		err := line.Run(ctx, s.Calls, func(_ context.Context, note []byte) error {
			var ack api.ReportAck
			err := json.Unmarshal(note, &ack)
			if err == nil && s.Answered != nil {
				s.Answered(fleet.OperatorID(line.Peer()), ack)
			}
			select {
			case acks <- ack:
			default: // the operator says it again
			}
			return err
		})
		slog.Debug("the line ended", "operator", s.Operator, "why", err)
	}()
	var frames api.ReportWriter
	defer func() { s.known = nil }()
	for s.known = nil; ; {
		now := s.Hints()
		if frames.WantsFull(len(now)) {
			s.known = nil
		}
		if (s.known == nil || !s.canWait(now)) && line.Note(ctx, frames.Frame(s.next(now))) != nil || !s.awaitDue(ctx, acks) {
			return
		}
	}
}

// awaitDue returns when a report is due, or the operator wants a full one. It is false if ctx ended.
func (s *Sender) awaitDue(ctx context.Context, acks <-chan api.ReportAck) bool {
	for {
		select {
		case <-s.Due:
			return true
		case ack := <-acks:
			s.acknowledged(ack, nil)
			if ack.WantFull {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}
