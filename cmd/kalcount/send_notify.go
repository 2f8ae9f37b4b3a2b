package main

import (
	"context"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// reclaimMainProcess keeps this process the main one of its systemd service until ctx ends. A daemon's own MAINPID= would make systemd
// kill send at a stop, before its last heartbeat.
func reclaimMainProcess(ctx context.Context) {
	processID := strconv.Itoa(os.Getpid())
	for os.Getenv("SYSTEMD_EXEC_PID") == processID && node.WaitForDelay(ctx, time.Second) {
		_ = notifyServiceManager("MAINPID=" + processID) // The next call repeats it.
	}
}

// notifyServiceManager does nothing without NOTIFY_SOCKET.
func notifyServiceManager(state string) error {
	socketPath := os.Getenv("NOTIFY_SOCKET")
	if socketPath == "" {
		return nil
	}
	connection, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
		return err
	}
	_, err = connection.Write([]byte(state))
	return err
}
