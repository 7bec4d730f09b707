package boltfile

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Reading through branchGap pages costs a cloud disk about as much as another request.
	branchGap = 10
	// A leaf's length is unknown until it has been read, and large values fill many pages. So what looks like
	// a gap of leafGap pages is mostly the rest of the leaf.
	leafGap = 256
	// A scan has readsAhead reads in flight, of about readPages each. Every sync on the disk waits behind them.
	readsAhead, readPages = 4, 128
	// blockBytes aligns a read that bypasses the page cache, for every disk's sectors.
	blockBytes = 4096
)

// fetch is one read, and the nodes that begin in it.
type fetch struct {
	limbs []limb
	pages []byte
	done  chan error
}

// readAhead calls take for each of the sorted limbs, once the window holds its pages.
func (f *File) readAhead(limbs []limb, gap uint32, take func(*limb) error) error {
	if f.packer != nil { // they arrive in this order
		return each(limbs, take)
	}
	var ahead []fetch
	for len(limbs) > 0 || len(ahead) > 0 {
		for len(limbs) > 0 && len(ahead) < readsAhead {
			count, end := nextRead(limbs, gap)
			first := uint64(limbs[0].id)
			next := fetch{limbs[:count], aligned(f.window, int64(end-first)*f.PageSize), make(chan error, 1)}
			f.window, limbs, ahead = nil, limbs[count:], append(ahead, next)
			f.announce(next.pages)
			go func() {
				_, err := f.file.ReadAt(next.pages, int64(first)*f.PageSize)
				next.done <- err
			}()
		}
		now := ahead[0]
		if err := <-now.done; err != nil {
			return err
		}
		f.window, f.windowAt, ahead = now.pages, uint64(now.limbs[0].id), ahead[1:]
		if err := each(now.limbs, take); err != nil {
			return err
		}
	}
	return nil
}

func each(limbs []limb, take func(*limb) error) error {
	for i := range limbs {
		if err := take(&limbs[i]); err != nil {
			return err
		}
	}
	return nil
}

// nextRead returns how many of the sorted limbs one read takes in, and the page at which it ends.
func nextRead(limbs []limb, gap uint32) (count int, end uint64) {
	for count = 1; count < len(limbs) && limbs[count].id-limbs[count-1].id <= gap; count++ {
		if limbs[count].id-limbs[0].id >= readPages {
			return count, uint64(limbs[count].id)
		}
	}
	return count, uint64(limbs[count-1].id) + 1
}

func (f *File) announce(read []byte) {
	if f.OnRead != nil {
		f.OnRead(len(read))
	}
}

// aligned returns a buffer that begins at a block's boundary. It uses an earlier one again if that is large enough.
func aligned(earlier []byte, size int64) []byte {
	if int64(cap(earlier)) >= size {
		return earlier[:size]
	}
	b := make([]byte, size+size/8+blockBytes)
	return b[-uintptr(unsafe.Pointer(&b[0]))%blockBytes:][:size]
}

// FromDisk has the reads bypass the page cache until done is called. They then show what the disk holds, push nobody's
// pages out, and stay large however many pages are cached between the others. A file system that can't do that, such as
// one in memory, is read as before.
func (f *File) FromDisk() (done func()) {
	cached := f.file
	if f.PageSize%blockBytes != 0 {
		return func() {}
	}
	direct, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", cached.Fd()), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return func() {}
	}
	f.file = direct
	return func() { _ = direct.Close() } // it only read
}

// Cached returns the share of the state's pages that are in memory.
func (f *File) Cached() (float64, error) {
	mapped, err := unix.Mmap(int(f.file.Fd()), 0, int(f.Bytes()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Munmap(mapped) }() // it fails only for a range that is not mapped
	pages := make([]byte, (len(mapped)+os.Getpagesize()-1)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		return 0, errno
	}
	cached := 0
	for _, page := range pages {
		cached += int(page & 1)
	}
	return float64(cached) / float64(len(pages)), nil
}
