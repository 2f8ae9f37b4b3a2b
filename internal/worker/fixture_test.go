package worker

import (
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// faultVariable selects what selectNoiseSeed does in a child.
	faultVariable = "WORKER_TEST_FAULT"
	// markerVariable names a file whose existence disables the fault "terminate-once".
	markerVariable = "WORKER_TEST_MARKER"
	parentArgument = "--test-parent"
)

var (
	testNoiseSeed = [32]byte{7}
	testKeyID     = node.KeyID{Times: protocol.Times{ID: 1000, End: 2000, Expiry: 3000}}
	smallScope    = mask.Scope{Descriptor: codec.Digest{1}, Shape: vector.Shape{CounterCount: 5, SketchWordCount: 3}}
)

func TestMain(m *testing.M) {
	RunAndExitIfRequested(selectNoiseSeed)
	if len(os.Args) == 3 && os.Args[1] == parentArgument {
		runParent(os.Args[2])
		return
	}
	os.Exit(m.Run())
}

func selectNoiseSeed(*mask.LayerRequest) [32]byte {
	switch os.Getenv(faultVariable) {
	case "hang":
		time.Sleep(time.Hour)
	case "terminate-once":
		if os.Mkdir(os.Getenv(markerVariable), 0o700) == nil {
			_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
			time.Sleep(time.Hour)
		}
	}
	return testNoiseSeed
}

// runParent creates a key and prints the process ID of its worker. After a byte on its standard input it creates
// a layer, and exits with status 0 if that succeeds.
func runParent(directory string) {
	keys, err := OpenRoundKeys(directory)
	if err != nil {
		panic(err)
	}
	info, err := keys.Create(testKeyID, nil)
	if err != nil {
		panic(err)
	}
	_, _ = os.Stdout.WriteString(strconv.Itoa(getWorkerPID(keys)) + "\n")
	_, _ = os.Stdin.Read(make([]byte, 1))
	request := &mask.LayerRequest{RoundKeys: [][]byte{info.PublicKey}, Shape: smallScope.Shape}
	if _, err := newChildMasker().CreateLayer(request, vector.New(request.Shape)); err != nil {
		panic(err)
	}
}

func getWorkerPID(keys *RoundKeys) int {
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	return keys.workers[testKeyID].child.command.Process.Pid
}

func openKeys(t testing.TB, directory string) *RoundKeys {
	keys, err := OpenRoundKeys(directory)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { assert.RequireNoError(t, keys.Close()) })
	return keys
}

// createFullRequest returns the request of a first layer of the default measurement in a network of 6,500 relays.
func createFullRequest(t testing.TB, keeperCount int) (*mask.LayerRequest, []mask.RoundKey) {
	m := measurement.NewDefault()
	relays := make([]roster.Relay, 6500)
	for index := range relays {
		relays[index] = roster.Relay{Name: strconv.Itoa(index), Operator: strconv.Itoa(index), Roles: roster.GuardAndExit}
	}
	parameters, err := privacy.Calibrate(m, &roster.Roster{Relays: relays})
	assert.RequireNoError(t, err)
	request := &mask.LayerRequest{
		Context: mask.Context{Roles: roster.GuardAndExit}, Shape: m.ComputeLayout(measurement.AllRoles).Shape,
		Slice: &mask.NoiseSlice{Measurement: m, Parameters: parameters},
	}
	var keys []mask.RoundKey
	for index := range keeperCount {
		key, err := mask.NewRoundKey([32]byte{byte(index)})
		assert.RequireNoError(t, err)
		keys, request.RoundKeys = append(keys, key), append(request.RoundKeys, key.Public())
	}
	return request, keys
}

// createParts returns parts of one layer each, with the seeds that they encapsulate.
func createParts(t testing.TB, publicKey []byte, count int) (parts []mask.Part, seeds []mask.Seed) {
	for index := range count {
		encapsulation, seed, err := mask.Encapsulate(publicKey, mask.Context{}, 0)
		assert.RequireNoError(t, err)
		parts = append(parts, mask.Part{Enrollment: codec.HashValue(index), Contexts: []mask.Context{{}}, Encapsulations: encapsulation})
		seeds = append(seeds, seed)
	}
	return parts, seeds
}
