// Package socks provides a SOCKS5 proxy for tests, which reaches only the addresses that it is given.
package socks

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"testing"
)

// Serve runs a proxy at address until the test ends, and returns the address that it listens on. routes maps each
// HOST:PORT that a client may request to its destination.
func Serve(t testing.TB, address string, routes map[string]string) string {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serveClient(client, routes)
		}
	}()
	return listener.Addr().String()
}

func serveClient(client net.Conn, routes map[string]string) {
	const version, domainNameType, hostUnreachable = 5, 3, 4
	defer client.Close()
	// After an error the bytes are zeros, which match no route.
	readBytes := func(count byte) []byte {
		data := make([]byte, count)
		_, _ = io.ReadFull(client, data)
		return data
	}
	readBytes(readBytes(2)[1])
	_, _ = client.Write([]byte{version, 0})
	var host string
	if readBytes(4)[3] == domainNameType {
		host = string(readBytes(readBytes(1)[0]))
	} else {
		host = net.IP(readBytes(net.IPv4len)).String()
	}
	route, isRouted := routes[fmt.Sprintf("%s:%d", host, binary.BigEndian.Uint16(readBytes(2)))]
	var destination net.Conn
	if isRouted {
		destination, _ = net.Dial("tcp", route)
	}
	if destination == nil {
		_, _ = client.Write([]byte{version, hostUnreachable, 0, 1, 9: 0})
		return
	}
	defer destination.Close()
	_, _ = client.Write([]byte{version, 0, 0, 1, 9: 0})
	go func() {
		_, _ = io.Copy(client, destination)
		client.Close()
	}()
	_, _ = io.Copy(destination, client)
}
