package rescue

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"requorum/internal/node/walfile"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// onThread runs the steps on a thread that nothing uses again, since it keeps their limits.
func onThread(steps ...func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		for _, step := range steps {
			if err == nil {
				err = step()
			}
		}
		done <- err
		select {} // its end would kill every etcd that another test had started from it
	}()
	return <-done
}

// denyExchange makes the thread's renames answer as NFS does.
func denyExchange() error {
	const load, argument4 = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, 48
	filter := []unix.SockFilter{
		{Code: load}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Jf: 3, K: unix.SYS_RENAMEAT2},
		{Code: load, K: argument4}, {Code: unix.BPF_JMP | unix.BPF_JSET, Jf: 1, K: unix.RENAME_EXCHANGE},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)}, {Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	defer runtime.KeepAlive(program)
	return errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		unix.Prctl(unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)), 0, 0))
}

func TestAFileSystemWithNoExchangeIsSealedAllTheSame(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		c, next := startCluster(t, version, 1), newServer(t, version, "next")
		c[0].put("k", 5)
		dirs := c.kill()
		require.NoError(t, onThread(denyExchange, func() error { _, err := Rescue(next.request(dirs...)); return err }))
		require.False(t, walfile.IsSealed(dirs[0]), "only the log can have been sealed")
		c[0].requireRefusal()
		_, err := Rescue(newServer(t, version, "rival").request(dirs...))
		require.ErrorContains(t, err, next.dir)
		require.EqualValues(t, 5, next.start().get("").Count)
		next.kill()
		require.NoError(t, onThread(denyExchange, func() error { _, err := Unseal(dirs); return err }))
		require.EqualValues(t, 5, c[0].start().get("").Count)
	})
}

func TestAReadOnlyCopyIsUsedAndSaidNotToBeSealed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "3.7", 1)
	dir := c.kill()[0]
	held, err := Hold(given(dir), Successor{Name: "elsewhere"})
	require.NoError(t, err)
	defer held.Release()
	require.NoError(t, os.Chmod(dir, 0o555))
	defer func() { require.NoError(t, os.Chmod(dir, 0o700)) }()
	asUser := func() error { // root can write anywhere. This changes only who is asked about.
		if os.Getuid() == 0 {
			if _, _, failed := unix.RawSyscall(unix.SYS_SETRESUID, 65534, 0, 0); failed != 0 {
				return failed
			}
		}
		return nil
	}
	require.NoError(t, onThread(asUser, func() error { return held.Seal("") }))
	require.Equal(t, []string{dir + ": it is read-only"}, held.NotSealed)
	require.Empty(t, held.Sealed)
}
