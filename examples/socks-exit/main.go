// Command socks-exit shows how a daemon reports events with the client package. It is a SOCKS5
// proxy on loopback that reports each connection as an exit circuit and each tunnel as an exit
// stream.
//
//	go run ./examples/socks-exit --socket relay-0/events.sock --listen 127.0.0.1:1080
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/client"
)

// closeTimeout bounds the wait for the relay's last acknowledgment.
const closeTimeout = 10 * time.Second

func main() {
	socketPath := flag.String("socket", "", "path of the relay's event socket (required)")
	listenAddress := flag.String("listen", "127.0.0.1:1080", "loopback IP address and port to listen on")
	flag.Parse()
	if *socketPath == "" {
		log.Fatal("--socket is required")
	}
	listener, err := listenOnLoopback(*listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("listening on", listener.Addr())
	// An exit without Close costs the relay its round, so neither a closed terminal nor a closed log may cause one.
	signal.Ignore(syscall.SIGPIPE)
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	err = runExit(ctx, listener, *socketPath)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func listenOnLoopback(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !parsed.Addr().IsLoopback() {
		return nil, fmt.Errorf("--listen is %q, expected a loopback IP address and a port: the proxy has no authentication", address)
	}
	return net.Listen("tcp", address)
}

// runExit serves connections until ctx ends, then reports the open streams and ends the run.
func runExit(ctx context.Context, listener net.Listener, socketPath string) error {
	// The source covers the time from Open to Close, so no connection is served outside it. By default the client logs
	// why the relay rejects or does not count events. With EventTypes, a round that measures any other type for the
	// relay's roles excludes the relay, instead of counting zero.
	events, err := client.Open(socketPath, client.Options{EventTypes: []string{"exit_circuit", "exit_stream"}})
	if err != nil {
		return err
	}
	acceptErr := acceptConnections(ctx, listener, events)
	closeContext, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return errors.Join(acceptErr, events.Close(closeContext))
}

// acceptConnections returns once ctx has ended, or Accept has failed, and every stream has ended.
func acceptConnections(ctx context.Context, listener net.Listener, events *client.Client) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		handlers.Go(func() { serveConnection(ctx, connection.(*net.TCPConn), events) })
	}
}

// serveConnection ignores the errors of events: measurement must not affect traffic, the relay
// detects a loss by itself, and Close reports it.
func serveConnection(ctx context.Context, user *net.TCPConn, events *client.Client) {
	defer user.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { user.Close() })
	_, _ = events.SendExitCircuit()

	destination, err := openTunnel(ctx, user)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { destination.Close() })
	copyBytes := func(to, from *net.TCPConn) uint64 {
		byteCount, err := io.Copy(to, from)
		if err != nil || to.CloseWrite() != nil {
			cancel()
		}
		return uint64(byteCount)
	}
	bytesWritten := make(chan uint64)
	go func() { bytesWritten <- copyBytes(destination, user) }()
	bytesRead := copyBytes(user, destination)
	port := destination.RemoteAddr().(*net.TCPAddr).AddrPort().Port()
	_, _ = events.SendExitStream(port, bytesRead, <-bytesWritten)
}
