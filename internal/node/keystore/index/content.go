package index

import (
	"fmt"
	"os"
	"runtime"
	"slices"
)

// heldBytes is the size up to which a run stays in memory, where a lookup needs no system call.
const heldBytes = 256 << 10

// scratchPattern names files that are not yet runs. Open removes any that a crash has left.
const scratchPattern = "scratch-*"

// content is the bytes of a run: the first in a file, and the rest in memory. It is read with pread and not mapped, since a
// page fault would hold one of the few threads that a member runs Go code on, and a failed one would end the process.
type content struct {
	file  *os.File
	filed int64
	rest  []byte
	// dir is where a run that is being written gets its file, and spillAt is how long rest must be to go there.
	dir     string
	spillAt int
}

func newContent(dir string) *content { return &content{dir: dir, spillAt: heldBytes} }

func (c *content) size() int64 { return c.filed + int64(len(c.rest)) }

// append can't fail. What the disk has no room for stays in memory, since a member must still start and compact then.
func (c *content) append(b []byte) {
	c.rest = append(c.rest, b...)
	if len(c.rest) < c.spillAt {
		return
	}
	if c.spill() == nil {
		c.filed, c.rest, c.spillAt = c.size(), c.rest[:0], heldBytes
	} else {
		c.spillAt = 2 * len(c.rest)
	}
	runtime.Gosched() // a long merge would otherwise keep its thread for 10 ms at a time
}

// spill writes to a file with no name, so that nothing is left behind however its index ends.
func (c *content) spill() (err error) {
	if c.file == nil {
		if c.file, err = createScratch(c.dir); err != nil {
			return err
		}
		if err := os.Remove(c.file.Name()); err != nil {
			return err
		}
	}
	_, err = c.file.WriteAt(c.rest, c.filed)
	return err
}

func createScratch(dir string) (*os.File, error) {
	if err := os.Mkdir(dir, 0o700); err != nil && !os.IsExist(err) {
		return nil, err
	}
	return os.CreateTemp(dir, scratchPattern)
}

// read returns bytes that must not be changed. It may use the buffer, and grow it.
func (c *content) read(at int64, size int, buffer *[]byte) ([]byte, error) {
	if at < 0 || at+int64(size) > c.size() {
		return nil, fmt.Errorf("%w: a file is cut short", ErrDamaged)
	} else if at >= c.filed {
		return c.rest[at-c.filed:][:size], nil
	}
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	n, err := c.file.ReadAt((*buffer)[:min(int64(size), c.filed-at)], at)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	copy((*buffer)[n:], c.rest)
	return *buffer, nil
}

func openContent(path string) (*content, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	c := &content{file: f}
	info, err := f.Stat()
	if err != nil {
		c.close()
		return nil, err
	}
	if c.filed = info.Size(); c.filed > heldBytes {
		return c, nil
	}
	defer c.close()
	whole, err := c.read(0, int(c.filed), new([]byte))
	return &content{rest: whole}, err
}

func (c *content) close() {
	if c.file != nil {
		_ = c.file.Close() // it was only read, or has no name
	}
}
