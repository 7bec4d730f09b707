package member

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/sums"
)

// A copy is a heading in Go's gob encoding, and then the database's nodes. Its receiver reads the network, proves
// the rows, indexes them and writes the file side by side, so that nothing is left to do when the last has arrived.

// A copy that gives way looks again every restPoll, and passes one part after longestRest to show that it lives.
const restPoll, longestRest = 20 * time.Millisecond, 500 * time.Millisecond

type copyHeading struct {
	To peering.Ref
	// Message is Raft's, with the snapshot's entry and membership.
	Message []byte
	State   boltfile.State
	Order   sums.Order
}

func rest(givesWay func() bool) {
	for began := time.Now(); givesWay() && time.Since(began) < longestRest; {
		time.Sleep(restPoll)
	}
}

func writeCopy(w io.Writer, to peering.Ref, made outgoing, class diskshare.Class) error {
	made.heading.To = to
	if err := gob.NewEncoder(w).Encode(made.heading); err != nil {
		return err
	}
	return made.send(w, class)
}

// incoming is a copy that arrives.
type incoming struct {
	heading copyHeading
	message *raftpb.Message
	nodes   io.Reader
	class   diskshare.Class
	// The rest is set once it has been stored.
	arrival *arrival
	table   *sums.Table
	// starved is how long the disk had nothing to write, and gaveWay how much of that was for a more urgent copy.
	took, starved, gaveWay time.Duration
}

func openCopy(r io.Reader) (*incoming, error) {
	c := &incoming{message: new(raftpb.Message), nodes: bufio.NewReader(r)} // gob reads no further than it must from this
	if err := gob.NewDecoder(c.nodes).Decode(&c.heading); err != nil {
		return nil, err
	}
	err := proto.Unmarshal(c.heading.Message, c.message)
	if err != nil || c.message.GetType() != raftpb.MsgSnap || c.message.GetSnapshot().GetMetadata().GetConfState() == nil {
		return nil, fleet.Refuse(fleet.Invalid, "the copy does not begin with a snapshot's message")
	}
	return c, nil
}

// storeCopy leaves it where etcd looks for the database of a snapshot.
func (m *member) storeCopy(ctx context.Context, c *incoming, givesWay func() bool) error {
	began, dir := time.Now(), datadir.ToSnapDir(m.dataDir())
	file, err := os.CreateTemp(dir, "tmp")
	if err != nil {
		return err
	}
	defer file.Close()
	defer func() { _ = os.Remove(file.Name()) }() // it has another name if all went well
	c.arrival = newArrival(c.heading, file.Name(), c.class)
	m.filling.arriving.Store(c.arrival)
	err = m.unpackCopy(ctx, c, file, givesWay)
	m.filling.arriving.Store(nil)
	c.arrival.end(err)
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(dir, fmt.Sprintf("%016x.snap.db", c.message.GetSnapshot().GetMetadata().GetIndex()))); err != nil {
		return err
	}
	m.node.sums.Proved(info, c.table)
	c.took = time.Since(began)
	return durable.Sync(dir)
}

// unpackCopy writes the file, and returns once the other stages have ended too.
func (m *member) unpackCopy(ctx context.Context, c *incoming, file *os.File, givesWay func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	nodes := convey(ctx, func() {
		began := time.Now()
		rest(givesWay)
		c.gaveWay += time.Since(began)
	}, func(w io.Writer) error {
		_, err := io.Copy(w, c.nodes)
		return err
	})
	var head []byte
	pages := convey(ctx, func() {}, func(w io.Writer) (err error) {
		c.table, head, err = sums.Unpack(c.heading.State, c.heading.Order, nodes, w, m.node.sums.IndexDir, c.arrival.add)
		if err != nil {
			cancel()
		}
		_, unended := io.Copy(io.Discard, nodes) // the source ends it once its own proof has passed
		return errors.Join(err, unended)
	})
	defer func() {
		cancel()
		_, _ = io.Copy(io.Discard, pages) // its error has been seen, or follows from another
	}()
	for out, part := durable.NewTrickle(file, c.class), make([]byte, partBytes); ; {
		asked := time.Now()
		n, err := pages.Read(part)
		c.starved += time.Since(asked)
		if err == io.EOF { //nolint:errorlint // a stream that was cut short wraps it
			_, err = file.WriteAt(head, 0)
			return err
		} else if err != nil {
			return err
		}
		if _, err := out.Write(part[:n]); err != nil {
			return err
		}
		m.disk.receiving.Store(c.arrival.written.Add(int64(n)))
	}
}
