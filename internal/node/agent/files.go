package agent

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"requorum/internal/node/volume"
)

// lostChecks is how many checks in a row must miss a file. etcd itself replaces its database after
// a snapshot or a defragmentation, and for a moment that looks the same.
const lostChecks = 3

// lastStandard is the descriptor of a process's errors.
const lastStandard = 2

// withholdInherited keeps from members the descriptors that the agent was started with, such as a shell
// script's lock. So each file that a member has open is one that it opened.
var withholdInherited = sync.OnceFunc(func() {
	entries, _ := os.ReadDir("/proc/self/fd") // without /proc, no member's files are checked either
	for _, entry := range entries {
		if fd, _ := strconv.Atoi(entry.Name()); fd > lastStandard {
			syscall.CloseOnExec(fd)
		}
	}
})

// openFiles notices when the files that a member writes are deleted or moved off its volume.
type openFiles struct {
	// held are the files as of the last listing. While their paths still lead to them, there is no
	// need to list the process's descriptors, of which most are sockets.
	held   map[string]fs.FileInfo
	misses int
}

// lost says which file the member has lost, or "" if none.
func (o *openFiles) lost(p *process) string {
	if o.unchanged() {
		return ""
	}
	dir, err := filepath.EvalSymlinks(p.Volume)
	if err != nil {
		return "" // the next glance finds out why
	}
	held, stray := writtenBy(p.pid), ""
	for path := range held {
		name, deleted := strings.CutSuffix(path, " (deleted)")
		if strings.HasSuffix(name, filepath.Join("/", promisesName, filepath.Base(p.Volume))) {
			continue // the one file that belongs off the volume
		}
		_, replaced := held[name]
		inData := strings.HasPrefix(path, volume.DataDir(dir)+"/")
		if inData && deleted && !replaced || !inData && filepath.Dir(path) != dir {
			stray = path
		}
	}
	o.held = nil
	if stray != "" {
		o.misses++
		if o.misses >= lostChecks {
			return "it writes to " + stray + ", which is no longer in its data directory"
		}
		return ""
	}
	o.misses = 0
	select {
	case <-p.booted:
		o.held = held
	default: // it has yet to open some
	}
	return ""
}

func (o *openFiles) unchanged() bool {
	for path, held := range o.held {
		if now, err := os.Stat(path); err != nil || !os.SameFile(held, now) {
			return false
		}
	}
	return len(o.held) > 0
}

// writtenBy returns the regular files that a process has open for writing, but for its own output.
// Descriptors come and go while it looks, so it skips what it can't read.
func writtenBy(pid int) map[string]fs.FileInfo {
	dir := filepath.Join("/proc", strconv.Itoa(pid), "fd")
	entries, _ := os.ReadDir(dir)
	files := map[string]fs.FileInfo{}
	for _, entry := range entries {
		link := filepath.Join(dir, entry.Name())
		path, err := os.Readlink(link)
		if fd, _ := strconv.Atoi(entry.Name()); err != nil || fd <= lastStandard || !filepath.IsAbs(path) {
			continue
		}
		// The link's own permissions are the mode that the file was opened in.
		if mode, err := os.Lstat(link); err != nil || mode.Mode()&0o200 == 0 {
			continue
		}
		if file, err := os.Stat(link); err == nil && file.Mode().IsRegular() {
			files[path] = file
		}
	}
	return files
}
