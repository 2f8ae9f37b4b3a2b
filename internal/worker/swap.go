package worker

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// LockMemory keeps all present and future memory of this process out of swap. It fails unless no limit applies, because
// an allocation beyond a limit would end the process.
func LockMemory() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return err
	}
	// Under a limit of 0, only a process that is exempt from limits succeeds.
	trial := unix.Rlimit{Max: limit.Max}
	if limit.Max == unix.RLIM_INFINITY {
		trial.Cur = limit.Max
	}
	err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &trial)
	if err == nil {
		err = unix.Mlockall(lockFlags)
	}
	if err != nil {
		return errors.Join(err, unix.Setrlimit(unix.RLIMIT_MEMLOCK, &limit))
	}
	return nil
}

// ForbidSwap fails if the memory of this process, and so that of its workers, can be written to a disk without encryption.
func ForbidSwap() error {
	if LockMemory() == nil {
		return nil
	}
	if name := findUnencryptedSwap(); name != "" {
		return fmt.Errorf("round keys could outlive their erasure in the unencrypted swap area %s: %s", name, swapAdvice)
	}
	return nil
}
