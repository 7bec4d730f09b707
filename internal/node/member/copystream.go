package member

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/turns"
)

// A copy is a heading and then parts, in Go's gob encoding. The database's pages are in no order that could be
// indexed, so each part also has its share of the keys, in the order of their revisions and without their values.

const (
	partBytes = 256 << 10
	// A copy that gives way looks again every restPoll, and passes one part after longestRest to show that it lives.
	restPoll, longestRest = 20 * time.Millisecond, 500 * time.Millisecond
	// rowsAhead is how many parts the transfer may be ahead of the index.
	rowsAhead = 1024
)

type copyHeading struct {
	To peerRef
	// Message is Raft's, with the snapshot's entry and membership.
	Message []byte
	Bytes   int64
}

type copyPart struct {
	Pages []byte
	Rows  []etcdhooks.IndexRow
}

func rest(turn turns.Turn) {
	for began := time.Now(); turn.GivesWay() && time.Since(began) < longestRest; {
		time.Sleep(restPoll)
	}
}

func writeCopy(w io.Writer, to peerRef, made outgoing, turn turns.Turn) error {
	text, err := proto.Marshal(made.Message.Message)
	if err != nil {
		return err
	}
	out, size := gob.NewEncoder(w), made.TotalSize-int64(len(text))
	if err := out.Encode(copyHeading{to, text, size}); err != nil {
		return err
	}
	var rows []etcdhooks.IndexRow
	var sent int64
	buffer := make([]byte, partBytes)
	// send passes on at least so many bytes, with the rows that have gathered.
	send := func(least int) error {
		n, err := io.ReadAtLeast(made.ReadCloser, buffer, least)
		if err != nil {
			return err
		}
		rest(turn)
		err = out.Encode(copyPart{buffer[:n], rows})
		rows, sent = rows[:0], sent+int64(n)
		return err
	}
	err = made.keys.Each(func(revision, value []byte, done float64) (err error) {
		rows = append(rows, etcdhooks.NewIndexRow(revision, value))
		for err == nil && sent+partBytes < int64(done*float64(size)) {
			err = send(partBytes)
		}
		return err
	})
	for err == nil && sent < size { // the last page comes a byte at a time, until the source has proved the whole database
		err = send(1)
	}
	return err
}

// incoming reads as a copy's pages, and passes its keys on meanwhile.
type incoming struct {
	heading copyHeading
	message *raftpb.Message
	rows    chan []etcdhooks.IndexRow

	ctx    context.Context
	in     *gob.Decoder
	turn   turns.Turn
	part   copyPart
	unread []byte
	read   int64
	waited waits
}

// waits say what held a copy up. The rest of its time went on the disk.
type waits struct{ source, index, turn time.Duration }

func openCopy(ctx context.Context, r io.Reader, turn turns.Turn) (*incoming, error) {
	c := &incoming{ctx: ctx, in: gob.NewDecoder(r), turn: turn, message: new(raftpb.Message), rows: make(chan []etcdhooks.IndexRow, rowsAhead)}
	if err := c.in.Decode(&c.heading); err != nil {
		return nil, err
	}
	err := proto.Unmarshal(c.heading.Message, c.message)
	if err != nil || c.message.GetType() != raftpb.MsgSnap || c.message.GetSnapshot().GetMetadata().GetConfState() == nil {
		return nil, fleet.Refuse(fleet.Invalid, "the copy does not begin with a snapshot's message")
	}
	return c, nil
}

func (c *incoming) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		c.part = copyPart{Pages: c.part.Pages[:0]}
		asked := time.Now()
		if err := c.in.Decode(&c.part); errors.Is(err, io.EOF) && c.read != c.heading.Bytes {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		arrived := time.Now()
		c.rows <- c.part.Rows
		handed := time.Now()
		c.unread, c.read = c.part.Pages, c.read+int64(len(c.part.Pages))
		rest(c.turn)
		c.waited = waits{c.waited.source + arrived.Sub(asked), c.waited.index + handed.Sub(arrived), c.waited.turn + time.Since(handed)}
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, c.ctx.Err()
}
