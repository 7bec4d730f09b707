package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

var ownGroup = regexp.MustCompile(`(?m)^\d+:blkio:(.*)$`)

// groupPath is a child of this process's own group, so that any limit on that still holds.
func groupPath(name string) (string, error) {
	text, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	own := ownGroup.FindSubmatch(text)
	if own == nil {
		return "", errors.New("this host has no blkio controller of cgroup version 1")
	}
	return filepath.Join("/sys/fs/cgroup/blkio", string(own[1]), name), nil
}

// LimitReads has the kernel hold some processes, and their later children, to one shared rate of
// reading from the disk under dir. That covers mapped files, and leaves the page cache free. It needs root.
// Writes are not limited: on a shared ext4 they would hold up every other process's syncs.
func LimitReads(group, dir string, bytesPerSecond float64, pids ...int) error {
	path, err := groupPath(group)
	if err != nil {
		return err
	}
	device, err := deviceOf(dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	err = os.WriteFile(filepath.Join(path, "blkio.throttle.read_bps_device"), fmt.Appendf(nil, "%s %.0f", device, bytesPerSecond), 0)
	return errors.Join(err, JoinLimit(group, pids...))
}

// JoinLimit puts more processes under a limit. It does nothing if there is no such limit.
func JoinLimit(group string, pids ...int) (err error) {
	path, none := groupPath(group)
	if _, absent := os.Stat(path); none != nil || absent != nil {
		return nil //nolint:nilerr // There is none.
	}
	for _, pid := range pids {
		if failure := os.WriteFile(filepath.Join(path, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0); !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// RemoveLimits removes the groups whose names have a prefix. Their processes must have ended.
func RemoveLimits(prefix string) {
	if path, err := groupPath(prefix); err == nil { // or else none was made
		groups, _ := filepath.Glob(path + "*")
		for _, group := range groups {
			_ = os.Remove(group) // an empty group that stays limits nothing
		}
	}
}

// deviceOf returns the MAJOR:MINOR of the whole disk, which is all that the kernel throttles.
func deviceOf(dir string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return "", err
	}
	device := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if _, err := os.Stat(device + "/partition"); err == nil {
		device += "/.."
	}
	number, err := os.ReadFile(device + "/dev")
	if err != nil {
		return "", fmt.Errorf("%s is on no block device: %w", dir, err)
	}
	return strings.TrimSpace(string(number)), nil
}

// Size adds up the files in a directory, as far as they can be listed.
func Size(dir string) (bytes int64) {
	_ = walk(dir, func(_ string, info fs.FileInfo) error { bytes += info.Size(); return nil })
	return bytes
}
