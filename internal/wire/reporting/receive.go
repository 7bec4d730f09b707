package reporting

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// ackEvery renews a sender's stamp, and shows it that the line is alive. Each costs the operator a write.
const ackEvery = rpc.LineSilence / 2

var rooms = sync.Pool{New: func() any { return new(api.VolumeHints) }}

// Receiver is an operator's end of every agent's reports.
type Receiver struct {
	// Take gets each report, and must not keep its slices.
	Take func(fleet.MachineID, api.Report) api.ReportAck
	// Lines gets each agent's line, under its machine's name. Calls answers the calls that come by one.
	Lines *rpc.Lines
	Calls http.Handler
	// Front, if set, sees each report of a line first, and must not keep them either. An error ends the line.
	Front func(context.Context, fleet.MachineID, api.Report) error
}

// Mount serves the calls that reports come by.
func (rc *Receiver) Mount(mux *http.ServeMux) {
	api.SendReport.Handle(mux, func(ctx context.Context, r api.Report) (api.ReportAck, error) {
		return rc.Take(fleet.MachineID(rpc.Caller(ctx).Name), r), nil
	})
	api.OpenLine.HandleLine(mux, rc.serve)
}

func (rc *Receiver) serve(ctx context.Context, line *rpc.Line) {
	from := fleet.MachineID(rpc.Caller(ctx).Name)
	defer rc.Lines.Keep(string(from), line)()
	var frames api.ReportReader
	var acked time.Time
	var sick bool
	// gap is set from a report that could not be used, until a full one can. Changes alone then say too little.
	gap := true
	err := line.Run(ctx, rc.Calls, func(ctx context.Context, note []byte) error {
		room := rooms.Get().(*api.VolumeHints)
		defer rooms.Put(room)
		r, err := frames.Read(note, (*room)[:0])
		*room = r.Volumes
		if err == nil && rc.Front != nil {
			err = rc.Front(ctx, from, r)
		}
		if err != nil {
			return err
		}
		asked := gap && !r.Full
		if asked {
			r.Echo = 0 // so that it gives only its floors
		}
		ack := rc.Take(from, r)
		ack.WantFull = ack.WantFull || asked
		gap = ack.WantFull
		if gap && !asked || ack.Sick != sick || time.Since(acked) > ackEvery {
			acked, sick = time.Now(), ack.Sick
			text, _ := json.Marshal(ack) // numbers always encode
			go line.Note(ctx, text)      //nolint:errcheck // a failure ends the line
		}
		return nil
	})
	slog.Debug("an agent's line ended", "machine", from, "why", err)
}
