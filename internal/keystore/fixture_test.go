package keystore

import (
	"os"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/internal/worker"
)

const parentArgument = "--test-parent"

var (
	testKeyID  = node.KeyID{Times: protocol.Times{ID: 1000, End: 2000, Expiry: 3000}}
	smallScope = mask.Scope{Descriptor: codec.Digest{1}, Shape: vector.Shape{CounterCount: 5, SketchWordCount: 3}}
)

func TestMain(m *testing.M) {
	worker.RunAndExitIfRequested(worker.DrawNoiseSeed, ServeRoundKey)
	if len(os.Args) == 3 && os.Args[1] == parentArgument {
		runParent(os.Args[2])
		return
	}
	os.Exit(m.Run())
}

// runParent creates a key and prints the process ID of its worker. After a byte on its standard input it starts
// another worker, and exits with status 0 if that succeeds.
func runParent(directory string) {
	keys, err := OpenRoundKeys(directory)
	if err != nil {
		panic(err)
	}
	if _, err := keys.Create(testKeyID, nil); err != nil {
		panic(err)
	}
	_, _ = os.Stdout.WriteString(strconv.Itoa(getWorkerPID(keys)) + "\n")
	_, _ = os.Stdin.Read(make([]byte, 1))
	keys.Unload(testKeyID)
	if _, err := keys.DeriveAuditPadKey(testKeyID); err != nil {
		panic(err)
	}
}

func getWorkerPID(keys *RoundKeys) int {
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	return keys.workers[testKeyID].child.GetPID()
}

func openKeys(t testing.TB, directory string) *RoundKeys {
	keys, err := OpenRoundKeys(directory)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { assert.RequireNoError(t, keys.Close()) })
	return keys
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
