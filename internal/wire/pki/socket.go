package pki

import (
	"errors"
	"syscall"
)

// SyscallConn gives the socket beneath, for those who ask the kernel about it.
func (c *accepted) SyscallConn() (syscall.RawConn, error) {
	if direct, ok := c.Conn.(syscall.Conn); ok {
		return direct.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
