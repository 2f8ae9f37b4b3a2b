package confine

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
)

// heapSetting makes the garbage collector overwrite each object that it frees, and keeps it from shrinking stacks:
// it does not overwrite the old copy of a stack. The runtime reads both only from the environment, at start-up.
const heapSetting = "gcshrinkstackoff=1,clobberfree=1"

// GetHeapVariable returns the environment entry that a process needs for RunWithHeap.
func GetHeapVariable() string {
	return "GODEBUG=" + strings.TrimPrefix(os.Getenv("GODEBUG")+","+heapSetting, ",")
}

// RestartForHeap replaces this process by the same command with GetHeapVariable, unless it has that already.
func RestartForHeap() error {
	if strings.HasSuffix(os.Getenv("GODEBUG"), heapSetting) {
		return nil
	}
	name, value, _ := strings.Cut(GetHeapVariable(), "=")
	path, err := os.Executable()
	err = errors.Join(err, os.Setenv(name, value))
	if err == nil {
		err = syscall.Exec(path, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with %s=%s: %w", name, value, err)
}

// RunWithHeap is Run for code that leaves secrets in unreachable heap objects and uses up to 80 KiB of stack.
// It requires CanEraseHeap. After an error secrets may remain, and the caller must discard whatever they protect.
func RunWithHeap(process func()) error {
	// A goroutine of its own gives the large stack back.
	isErased := make(chan bool)
	go func() { isErased <- runOnStack[largePadding, largeFrame](process) }()
	defer runtime.GC()
	if !<-isErased {
		return errors.New("the stack has moved while it held secrets")
	}
	return nil
}
