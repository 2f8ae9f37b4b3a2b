//go:build !linux

package system

import "time"

func setTimerSlack(time.Duration) {}
