package reporting

import (
	"context"
	"errors"
	"io"
	"net/http"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/rpc"
)

// Receive hands every report to take, which must not keep its slices. A stream ends at the first
// report that take can't use, since those after it would leave a gap.
func Receive(mux *http.ServeMux, take func(fleet.MachineID, api.Report) api.ReportAck) {
	api.SendReport.Handle(mux, func(ctx context.Context, r api.Report) (api.ReportAck, error) {
		return take(fleet.MachineID(rpc.Caller(ctx).Name), r), nil
	})
	api.StreamReports.HandleUpload(mux, func(ctx context.Context, stream io.Reader) (api.ReportAck, error) {
		from, frames, ack := fleet.MachineID(rpc.Caller(ctx).Name), api.NewReportReader(stream), api.ReportAck{WantFull: true}
		for {
			r, err := frames.Next()
			if errors.Is(err, io.EOF) {
				return ack, nil
			} else if err != nil {
				return ack, err
			}
			if ack = take(from, r); ack.WantFull {
				return ack, nil
			}
		}
	})
}
