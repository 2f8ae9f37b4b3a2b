package unixsocket

import (
	"errors"
	"io"
	"net"
)

// EventConnection uses recvmsg and sendmsg, because Linux keeps a process's totals of the calls and bytes of read and write, which
// would be the volume of a relay's events.
type EventConnection struct{ *net.UnixConn }

// Read implements net.Conn.
func (c EventConnection) Read(buffer []byte) (int, error) {
	size, _, _, _, err := c.ReadMsgUnix(buffer, nil)
	if errors.Is(err, io.EOF) {
		return 0, io.EOF
	}
	return max(size, 0), err
}

// Write implements net.Conn. An empty write fails if the peer can no longer read.
func (c EventConnection) Write(data []byte) (size int, err error) {
	for {
		partSize, _, err := c.WriteMsgUnix(data[size:], nil, nil)
		if size += max(partSize, 0); err != nil || size == len(data) {
			return size, err
		}
	}
}
