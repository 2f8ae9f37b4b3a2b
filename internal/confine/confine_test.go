package confine

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"weak"

	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
)

// tests/erasure searches real processes for what this package erases.

func TestCanEraseHeapFollowsTheRuntime(t *testing.T) {
	isSupported := runtime.GOOS == "linux" && (runtime.GOARCH == "amd64" || runtime.GOARCH == "arm64")
	if actual := CanEraseHeap(); actual != (hasSetting(heapSetting) && isSupported) {
		t.Fatalf("CanEraseHeap is %t with GODEBUG=%q", actual, os.Getenv("GODEBUG"))
	}
	if !hasSetting(heapSetting) {
		repeatWithSetting(t, heapSetting)
	}
}

// repeatWithSetting runs the calling test in a child process whose GODEBUG ends with setting.
func repeatWithSetting(t *testing.T, setting string) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), formatVariable(setting))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("with %s: %v\n%s", setting, err, output)
	}
}

//go:noinline
func useStack(kibibytes int) {
	var frame [1024]byte
	Erase(frame[:])
	if kibibytes > 1 {
		useStack(kibibytes - 1)
	}
}

func TestRunWithHeapReportsAMovedStack(t *testing.T) {
	if err := RunWithHeap(func() { useStack(60); runtime.GC() }); err != nil {
		t.Errorf("60 KiB of stack and a collection: %v", err)
	}
	// A later call must not inherit the grown stack, on which it would succeed.
	for callIndex := range 3 {
		if err := RunWithHeap(func() { useStack(1000) }); err == nil {
			t.Errorf("call %d with 1,000 KiB of stack gave no error", callIndex)
		}
	}
}

func TestConcurrentCallsFreeTheirObjectsBeforeReturning(t *testing.T) {
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 10 {
				var secret weak.Pointer[[64]byte]
				err := RunWithHeap(func() { secret = weak.Make(new([64]byte)) })
				if err != nil || secret.Value() != nil {
					t.Errorf("an unreachable object outlived RunWithHeap (error %v)", err)
				}
			}
		})
	}
	callers.Wait()
}

// A layer's function refers to the vector, which must not stay reachable from the idle goroutine.
func TestRunWithHeapDoesNotRetainTheFunction(t *testing.T) {
	output := new([64]byte)
	reference := weak.Make(output)
	err := RunWithHeap(func() { Erase(output[:]) })
	runtime.GC()
	if err != nil || reference.Value() != nil {
		t.Errorf("the object that the function captured is still reachable (error %v)", err)
	}
}

// The padding is less than a quarter of a stack that an earlier call has grown.
func TestCollectionDoesNotMoveAGrownStack(t *testing.T) {
	if !hasSetting(heapSetting) {
		repeatWithSetting(t, heapSetting)
		return
	}
	useStack(100)
	if !runOnStack[smallPadding, smallFrame](runtime.GC) {
		t.Error("a collection copied the stack while it held secrets")
	}
}

// RunWithHeap notices only a stack that moves, so it would miss a layer that uses slightly more than largeFrame.
// The stack of this test has 64 KiB, of which less than 47 KiB are above the padding.
func TestLayerStaysFarInsideTheErasedFrame(t *testing.T) {
	key, err := mask.NewRoundKey([32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	request := &mask.LayerRequest{RoundKeys: [][]byte{key.Public()}, Shape: vector.Shape{CounterCount: 100}}
	isErased := make(chan bool)
	go func() {
		isErased <- runOnStack[[17 << 10]byte, [20 << 10]byte](func() { _, err = mask.CreateLayer(request, [32]byte{}, vector.New(request.Shape)) })
	}()
	if !<-isErased || err != nil {
		t.Errorf("CreateLayer used more than 46 KiB of stack, or failed (error %v)", err)
	}
}

// BenchmarkRun measures the cost that each read of the event socket adds.
func BenchmarkRun(b *testing.B) {
	for b.Loop() {
		Run(func() {})
	}
}
