package keystore

import (
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// RenewLeases implements node.RoundKeys.
func (k *RoundKeys) RenewLeases(firstRound protocol.RoundID, duration time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.leaseDuration = duration
	for id, w := range k.workers {
		if id.Times.ID >= firstRound && w.isRunning() {
			// The write blocks once the pipe of a stopped worker is full.
			go w.sendRequest(keyRequest{Operation: operationPing, LeaseDuration: duration})
		}
	}
}

// lease ends a worker process that has had no request for duration, unless that is zero.
type lease struct {
	mutex        sync.Mutex
	duration     time.Duration
	runningCount int
	timer        *time.Timer
}

// beginRequest suspends the lease until endRequest is called. It adopts duration unless that is zero.
func (l *lease) beginRequest(duration time.Duration) (endRequest func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runningCount++; duration > 0 {
		l.duration = duration
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.runningCount--; l.runningCount == 0 && l.duration > 0 {
			l.timer = time.AfterFunc(l.duration, func() { syscall.Exit(0) })
		}
	}
}
