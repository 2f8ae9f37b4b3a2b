package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"
)

// Constants of RFC 1928.
const (
	socksVersion = 5

	methodNoAuthentication = 0
	methodNoneAcceptable   = 0xff

	commandConnect = 1

	addressIPv4   = 1
	addressDomain = 3
	addressIPv6   = 4

	replySucceeded           = 0
	replyGeneralFailure      = 1
	replyCommandNotSupported = 7
	replyAddressNotSupported = 8
)

// handshakeTimeout bounds the handshake, including the connection to the destination.
const handshakeTimeout = 30 * time.Second

// openTunnel performs the server's side of a SOCKS5 CONNECT and returns the destination.
func openTunnel(ctx context.Context, user net.Conn) (*net.TCPConn, error) {
	timeout := time.AfterFunc(handshakeTimeout, func() { user.Close() })
	defer timeout.Stop()
	if err := negotiateMethod(user); err != nil {
		return nil, err
	}
	address, err := readRequest(user)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: handshakeTimeout}
	destination, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, errors.Join(err, writeReply(user, replyGeneralFailure))
	}
	if err := writeReply(user, replySucceeded); err != nil {
		destination.Close()
		return nil, err
	}
	return destination.(*net.TCPConn), nil
}

func negotiateMethod(user io.ReadWriter) error {
	version, err := readBytes(user, 1)
	if err != nil {
		return err
	}
	if version[0] != socksVersion {
		return fmt.Errorf("SOCKS version is %d, expected %d", version[0], socksVersion)
	}
	methods, err := readLengthPrefixed(user)
	if err != nil {
		return err
	}
	if bytes.IndexByte(methods, methodNoAuthentication) < 0 {
		_, err = user.Write([]byte{socksVersion, methodNoneAcceptable})
		return errors.Join(errors.New("the client requires authentication"), err)
	}
	_, err = user.Write([]byte{socksVersion, methodNoAuthentication})
	return err
}

// readRequest returns the host:port of a CONNECT request.
func readRequest(user io.ReadWriter) (string, error) {
	header, err := readBytes(user, 4)
	if err != nil {
		return "", err
	}
	command, addressType := header[1], header[3]
	var address []byte
	switch addressType {
	case addressIPv4:
		address, err = readBytes(user, net.IPv4len)
	case addressIPv6:
		address, err = readBytes(user, net.IPv6len)
	case addressDomain:
		address, err = readLengthPrefixed(user)
	default:
		err = errors.Join(fmt.Errorf("unsupported address type %d", addressType), writeReply(user, replyAddressNotSupported))
	}
	if err != nil {
		return "", err
	}
	port, err := readBytes(user, 2)
	if err != nil {
		return "", err
	}
	if command != commandConnect {
		return "", errors.Join(fmt.Errorf("unsupported command %d", command), writeReply(user, replyCommandNotSupported))
	}
	host := string(address)
	if addressType != addressDomain {
		host = net.IP(address).String()
	}
	return net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(port)))), nil
}

// writeReply sends a reply whose bound address is 0.0.0.0:0.
func writeReply(user io.Writer, code byte) error {
	_, err := user.Write([]byte{socksVersion, code, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	return err
}

func readLengthPrefixed(reader io.Reader) ([]byte, error) {
	length, err := readBytes(reader, 1)
	if err != nil {
		return nil, err
	}
	return readBytes(reader, int(length[0]))
}

func readBytes(reader io.Reader, count int) ([]byte, error) {
	data := make([]byte, count)
	_, err := io.ReadFull(reader, data)
	return data, err
}
