package access

import (
	"context"
	"errors"
	"fmt"
	"io"

	"requorum/internal/rpc"
)

// Stream makes a call at the first operator that answers, and returns its reply as it comes.
func Stream[Req any](ctx context.Context, c *Client, m rpc.Method[Req, rpc.None], req Req) (io.ReadCloser, error) {
	var silent []error
	for pongs := c.ping(ctx); len(silent) < len(c.operators); {
		p := <-pongs
		if p.err == nil {
			return m.Open(ctx, c.http, p.operator, req)
		}
		silent = append(silent, p.err)
	}
	return nil, fmt.Errorf("%w:\n%w", ErrNoOperator, errors.Join(silent...))
}
