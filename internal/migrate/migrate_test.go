package migrate

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestStepRunsUntilItHasSucceededOnce(t *testing.T) {
	defer func(original []step) { steps = original }(steps)
	outcomes := []error{errors.New("the disk is full"), nil, errors.New("the step ran a third time")}
	steps = []step{{CurrentVersion, "convert a file", func(*config.Config, node.Store) error {
		outcome := outcomes[0]
		outcomes = outcomes[1:]
		return outcome
	}}}
	store := nodetest.NewStore()
	assert.ExpectError(t, Run(new(config.Config), store), "migrate from state version 0: convert a file: the disk is full")
	for range 2 {
		assert.RequireNoError(t, Run(new(config.Config), store))
	}
	if len(outcomes) != 1 {
		t.Error("the step was not repeated after its failure")
	}
}

func TestStateOfALaterReleaseIsRefused(t *testing.T) {
	store := nodetest.NewStore()
	assert.RequireNoError(t, store.Write(VersionName, codec.Encode(CurrentVersion+1)))
	assert.ExpectError(t, Run(new(config.Config), store), "upgrade kalcount")
}

func TestRunImportsTheStateOfARelay(t *testing.T) {
	store := nodetest.NewStore()
	assert.RequireNoError(t, store.Write("started-rounds", codec.Encode(0)))
	assert.RequireNoError(t, Run(configtest.NewNode(t, config.Relay, 100), store))
	if _, err := store.Read("started-rounds"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Read of a file of event protocol 1 returned %v, expected fs.ErrNotExist", err)
	}
}
