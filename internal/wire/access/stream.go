package access

import (
	"context"
	"errors"
	"fmt"
	"io"

	"requorum/internal/wire/rpc"
)

// Stream makes a call at the first operator that answers, and returns its reply as it comes.
func Stream[Req any](ctx context.Context, c *Client, m rpc.Method[Req, rpc.None], req Req) (io.ReadCloser, error) {
	operator, err := c.firstToAnswer(ctx)
	if err != nil {
		return nil, err
	}
	return m.Open(ctx, c.http, operator, req)
}

// Await makes a call that may take long, with no time limit and at one operator only.
func Await[Req, Reply any](ctx context.Context, c *Client, m rpc.Method[Req, Reply], req Req) (none Reply, err error) {
	if m.NeedsTicket {
		if ctx, err = c.withTicket(ctx); err != nil {
			return none, err
		}
	}
	operator, err := c.firstToAnswer(ctx)
	if err != nil {
		return none, err
	}
	return m.Call(ctx, c.http, operator, req)
}

func (c *Client) firstToAnswer(ctx context.Context) (string, error) {
	var silent []error
	for pongs := c.ping(ctx); len(silent) < len(c.operators); {
		p := <-pongs
		if p.err == nil {
			return p.operator, nil
		}
		silent = append(silent, p.err)
	}
	return "", fmt.Errorf("%w:\n%w", ErrNoOperator, errors.Join(silent...))
}
