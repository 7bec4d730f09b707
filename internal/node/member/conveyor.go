package member

import (
	"cmp"
	"context"
	"io"
	"runtime"

	"requorum/internal/node/offheap"
)

// A conveyor holds conveyorParts of partBytes, which is 70 ms of a copy.
const partBytes, conveyorParts = 256 << 10, 32

// conveyor is a pipe that lets its writer run ahead, so that each stage of a copy works while the others do.
type conveyor struct {
	ctx         context.Context
	full, empty chan []byte
	// arena has the parts, which are freed once the conveyor is out of reach.
	arena *offheap.Arena
	// filling is the writer's part. rest is called before it is passed on.
	filling []byte
	rest    func()
	// emptying is the reader's.
	emptying, unread []byte
	// err is set before full is closed.
	err error
}

// convey runs produce beside the reader of the result, which gets its error too. Its writes fail once ctx has ended.
func convey(ctx context.Context, rest func(), produce func(io.Writer) error) io.Reader {
	c := &conveyor{ctx: ctx, rest: rest, arena: new(offheap.Arena), full: make(chan []byte, conveyorParts), empty: make(chan []byte, conveyorParts+2)}
	runtime.AddCleanup(c, (*offheap.Arena).Free, c.arena)
	go func() {
		defer close(c.full)
		c.err = produce(c)
		if c.err == nil {
			c.err = c.pass()
		}
	}()
	return c
}

func (c *conveyor) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		more := min(len(p)-n, partBytes-len(c.filling))
		c.filling, n = append(c.filling, p[n:n+more]...), n+more
		if len(c.filling) == partBytes {
			c.rest()
			err = c.pass()
		}
	}
	return n, err
}

func (c *conveyor) pass() error {
	select {
	case c.full <- c.filling:
	case <-c.ctx.Done():
	}
	select {
	case c.filling = <-c.empty:
	default:
		c.filling = offheap.Make[byte](c.arena, partBytes)[:0:partBytes]
	}
	return c.ctx.Err()
}

func (c *conveyor) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		if c.emptying != nil {
			c.empty <- c.emptying[:0]
		}
		var open bool
		c.emptying, open = <-c.full
		if !open {
			return 0, cmp.Or(c.err, io.EOF)
		}
		c.unread = c.emptying
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
