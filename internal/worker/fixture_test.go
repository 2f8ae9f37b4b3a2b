package worker

import (
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// faultVariable selects what selectNoiseSeed does in a child.
	faultVariable = "WORKER_TEST_FAULT"
	// markerVariable names a file whose existence disables the fault "terminate-once".
	markerVariable = "WORKER_TEST_MARKER"
)

var testNoiseSeed = [32]byte{7}

func TestMain(m *testing.M) {
	RunAndExitIfRequested(selectNoiseSeed, nil)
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

// createFullRequest returns the request of a first layer of the default measurement in a network of 6,500 relays.
func createFullRequest(t testing.TB, keeperCount int) (*mask.LayerRequest, []mask.RoundKey) {
	m := measurement.NewDefault().EnableAudit()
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
		keys = append(keys, key)
		request.RoundKeys = append(request.RoundKeys, key.Public())
	}
	return request, keys
}
