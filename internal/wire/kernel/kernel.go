// Package kernel is how the parts reach the two things of a machine that testing/synctest can't replace: its TCP
// stack, and the clock that counts from its boot. A part that gets both from here can run inside a test's bubble,
// on a network in memory and in simulated time. The package lab/bubble provides those.
package kernel

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Kernel is a machine's network and clock.
type Kernel interface {
	Listen(ctx context.Context, options *net.ListenConfig, address string) (net.Listener, error)
	Dial(ctx context.Context, options *net.Dialer, address string) (net.Conn, error)
	Uptime() time.Duration
}

var current Kernel = Linux{}

// Replace gives the process another kernel. Only a test may call it, and only from an init function.
func Replace(k Kernel) { current = k }

// Listen opens a TCP port at host:port.
func Listen(address string) (net.Listener, error) {
	return ListenWith(context.Background(), new(net.ListenConfig), address)
}

// ListenWith is Listen with options for the socket.
func ListenWith(ctx context.Context, options *net.ListenConfig, address string) (net.Listener, error) {
	return current.Listen(ctx, options, address)
}

// Dial connects to a TCP port at host:port.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return DialWith(ctx, new(net.Dialer), address)
}

// DialWith is Dial with a time limit, or with options for the socket.
func DialWith(ctx context.Context, options *net.Dialer, address string) (net.Conn, error) {
	return current.Dial(ctx, options, address)
}

// Uptime is the time since the machine booted, including any time for which it was suspended.
func Uptime() time.Duration { return current.Uptime() }

// Linux is the real kernel.
type Linux struct{}

func (Linux) Listen(ctx context.Context, options *net.ListenConfig, address string) (net.Listener, error) {
	return options.Listen(ctx, "tcp", address)
}

func (Linux) Dial(ctx context.Context, options *net.Dialer, address string) (net.Conn, error) {
	return options.DialContext(ctx, "tcp", address)
}

func (Linux) Uptime() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic(err) // no lease can be judged without it
	}
	return time.Duration(t.Nano())
}
