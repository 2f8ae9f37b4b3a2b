package client

import (
	"context"
	"testing"
)

func TestCloseFailsAfterAStopWithoutABye(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.client.Abort()
		s.expectError(s.client.Close(s.Context()), ErrNoBye)
	})
	runScript(t, Options{}, func(s *script) {
		ended, cancel := context.WithCancel(s.Context())
		cancel()
		s.expectError(s.client.Close(ended), ErrNoBye)
		s.expectError(s.client.Close(s.Context()), ErrNoBye)
	})
}
