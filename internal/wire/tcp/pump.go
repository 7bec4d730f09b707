package tcp

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each direction of a connection has a small buffer. While it fills that, it borrows one of a few large ones.
const smallBuffer, largeBuffer, largeBuffers = 16 << 10, 256 << 10, 8

// spare has a nil for each large buffer that has yet to be made.
var spare = func() chan []byte {
	all := make(chan []byte, largeBuffers)
	for range largeBuffers {
		all <- nil
	}
	return all
}()

// pump copies until either end fails, and calls passing for each piece.
func pump(to, from net.Conn, passing func()) {
	read, write := direct(from, unix.SYS_READ, from.Read), direct(to, unix.SYS_WRITE, to.Write)
	pass := func(buffer []byte) (full, open bool) {
		n, failed := read(buffer)
		if n > 0 {
			passing()
		}
		for rest := buffer[:n]; len(rest) > 0; {
			written, err := write(rest)
			if err != nil {
				return false, false
			}
			rest = rest[written:]
		}
		return n == len(buffer), n > 0 && failed == nil
	}
	for small, full, open := make([]byte, smallBuffer), false, true; open; {
		if !full || !hasMore(from) {
			full, open = pass(small)
			continue
		}
		select {
		case large := <-spare:
			if large == nil {
				large = make([]byte, largeBuffer)
			}
			full, open = pass(large)
			spare <- large
		default:
			full, open = pass(small)
		}
	}
}

// hasMore reports whether a read would not wait.
func hasMore(conn net.Conn) (more bool) {
	if socket := socketOf(conn); socket != nil {
		_ = socket.Control(func(fd uintptr) { // one that is closed has none
			waiting, _ := unix.IoctlGetUint32(int(fd), unix.SIOCINQ)
			more = waiting > 0
		})
	}
	return more
}

func socketOf(conn net.Conn) (socket syscall.RawConn) {
	if tcp, is := conn.(*net.TCPConn); is {
		socket, _ = tcp.SyscallConn() // fails only for a nil connection
	}
	return socket
}

// direct returns a socket's read or write as a system call that Go is not told of. It never blocks, and an ordinary one
// wakes Go's monitor thread, which costs as much again (journal/what-the-gateway-costs.md). Any other connection keeps its usual one.
func direct(conn net.Conn, call uintptr, usual func([]byte) (int, error)) func([]byte) (int, error) {
	socket := socketOf(conn)
	if socket == nil {
		return usual
	}
	whenReady := socket.Read
	if call == unix.SYS_WRITE {
		whenReady = socket.Write
	}
	var (
		bytes []byte
		n     uintptr
		errno unix.Errno
	)
	try := func(fd uintptr) (done bool) {
		for errno = unix.EINTR; errno == unix.EINTR; {
			n, _, errno = unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(bytes))), uintptr(len(bytes)))
		}
		return errno != unix.EAGAIN
	}
	return func(p []byte) (int, error) {
		bytes = p
		if err := whenReady(try); err != nil {
			return 0, err
		} else if errno != 0 {
			return 0, errno
		}
		return int(n), nil
	}
}
