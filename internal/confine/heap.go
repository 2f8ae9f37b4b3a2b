package confine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// heapSetting makes the garbage collector overwrite each object that it frees, and keeps it from shrinking stacks:
// it does not overwrite the old copy of a stack. The runtime reads both only from the environment, at start-up.
const heapSetting = "gcshrinkstackoff=1,clobberfree=1"

// registerSetting is heapSetting without the runtime's preemption signals. Each saves a thread's registers, with whatever
// the last copy has left in them, where only the next one overwrites them.
const registerSetting = "asyncpreemptoff=1," + heapSetting

// GetHeapVariable returns the environment entry that a process needs for RunWithHeap.
func GetHeapVariable() string { return formatVariable(heapSetting) }

func formatVariable(setting string) string {
	return "GODEBUG=" + strings.TrimPrefix(os.Getenv("GODEBUG")+","+setting, ",")
}

func hasSetting(setting string) bool { return strings.HasSuffix(os.Getenv("GODEBUG"), setting) }

// RestartForHeap replaces this process by the same command with GetHeapVariable, unless it has that already.
func RestartForHeap() error { return restartWithSetting(heapSetting) }

// RestartForRegisters is RestartForHeap for a process that copies secrets outside Run. EraseGarbage then ends its idle
// threads, so it must not start a child with Pdeathsig.
func RestartForRegisters() error { return restartWithSetting(registerSetting) }

func restartWithSetting(setting string) error {
	if hasSetting(setting) {
		return nil
	}
	name, value, _ := strings.Cut(formatVariable(setting), "=")
	path, err := os.Executable()
	if err != nil {
		// A job in a chroot may have no /proc.
		path, err = exec.LookPath(os.Args[0])
	}
	err = errors.Join(err, os.Setenv(name, value))
	if err == nil {
		err = syscall.Exec(path, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with %s=%s: %w", name, value, err)
}

// ListOriginalEnvironment returns the environment without the change of RestartForHeap, for another program.
func ListOriginalEnvironment() []string {
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return entry == "GODEBUG="+heapSetting })
	for index, entry := range environment {
		if strings.HasPrefix(entry, "GODEBUG=") {
			environment[index] = strings.TrimSuffix(entry, ","+heapSetting)
		}
	}
	return environment
}

// heapTask is one call of RunWithHeap.
type heapTask struct {
	process  func()
	isErased chan bool
}

// heapTasks reaches the idle goroutines of serveHeapTasks. A new goroutine per task would have the kernel map and
// unmap its stack each time. See journal/relay-cpu.md.
var heapTasks = make(chan heapTask)

// RunWithHeap is Run for code that leaves secrets in unreachable heap objects and uses up to 80 KiB of stack.
// It requires CanEraseHeap. After an error secrets may remain, and the caller must discard whatever they protect.
func RunWithHeap(process func()) error {
	task := heapTask{process, make(chan bool, 1)}
	select {
	case heapTasks <- task:
	default:
		go serveHeapTasks(task)
	}
	defer collectGarbage()
	if !<-task.isErased {
		return errors.New("the stack has moved while it held secrets")
	}
	return nil
}

// serveHeapTasks runs task and later ones on one stack. It ends once that stack has moved: on the larger one, a task
// could exceed largeFrame unnoticed.
func serveHeapTasks(task heapTask) {
	for runOnStack[largePadding, largeFrame](task.process) {
		task.isErased <- true
		task = <-heapTasks
	}
	task.isErased <- false
}

// collections counts the collections that collectGarbage has begun. The mutex is held until the latest has ended.
var collections struct {
	mutex      sync.Mutex
	beginCount atomic.Uint64
}

// collectGarbage returns once a collection that began after the call has ended. Concurrent callers share one.
func collectGarbage() {
	previousCount := collections.beginCount.Load()
	runtime.Gosched()
	collections.mutex.Lock()
	defer collections.mutex.Unlock()
	if collections.beginCount.CompareAndSwap(previousCount, previousCount+1) {
		runtime.GC()
	}
}
