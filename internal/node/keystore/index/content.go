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
	// writing is set while the file is open for writing. It has its name for just as long.
	writing bool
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

func (c *content) spill() (err error) {
	if c.file == nil {
		if c.file, err = createScratch(c.dir); err != nil {
			return err
		}
		c.writing = true
	}
	_, err = c.file.WriteAt(c.rest, c.filed)
	return err
}

// finish ends the writing. The file is then kept only for reading and with no name, so nothing is left behind however its index ends.
// It can't lose its name sooner: an agent takes a deleted file that its member writes to for a lost volume, and kills the member.
func (c *content) finish() {
	c.rest = slices.Clone(c.rest) // which drops its spare room
	if !c.writing {
		return
	}
	if reading, err := os.Open(c.file.Name()); err == nil { // or else it stays as it is until it is closed
		c.close()
		c.file = reading
	}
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

// close may be repeated. Nothing is lost if it fails, and the next start removes a file that is left.
func (c *content) close() {
	if c.file != nil {
		_ = c.file.Close()
	}
	if c.writing {
		_ = os.Remove(c.file.Name())
		c.writing = false
	}
}
