// Package unixsocket opens Unix stream sockets whose paths may exceed the length that a socket address holds.
package unixsocket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

const maxAddressBytes = len(syscall.RawSockaddrUnix{}.Path) - 1

// Dial connects to the socket at path.
func Dial(ctx context.Context, path string) (net.Conn, error) {
	return openByShortAddress(path, func(address string) (net.Conn, error) {
		var dialer net.Dialer
		return dialer.DialContext(ctx, "unix", address)
	})
}

func removeStaleSocket(ctx context.Context, path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists and is not a socket", path)
	}
	connection, err := Dial(ctx, path)
	if err == nil {
		connection.Close()
		return fmt.Errorf("another process is listening on %s", path)
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}

// openByShortAddress calls open with an address for path. On Linux, it addresses a long path through a
// descriptor of its directory.
func openByShortAddress[Socket any](path string, open func(address string) (Socket, error)) (socket Socket, err error) {
	address := path
	if len(address) > maxAddressBytes && runtime.GOOS == "linux" {
		directory, err := os.Open(filepath.Dir(path))
		if err != nil {
			return socket, err
		}
		defer directory.Close()
		address = fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path))
	}
	if len(address) > maxAddressBytes {
		return socket, fmt.Errorf("socket path %s has %d bytes, more than the system's limit of %d", path, len(path), maxAddressBytes)
	}
	socket, err = open(address)
	if operationErr, ok := errors.AsType[*net.OpError](err); ok {
		operationErr.Addr = &net.UnixAddr{Name: path, Net: "unix"}
	}
	return socket, err
}
