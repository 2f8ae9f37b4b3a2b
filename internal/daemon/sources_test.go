package daemon

import (
	"bufio"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func TestRelayCreatesAndReadsItsRunDirectory(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	startNode(t, cfg, isolatedOptions)
	directory := runfile.FindDirectory(cfg.EventSocket)
	if info, err := os.Stat(string(directory)); err != nil || info.Mode().Perm() != 0o770 {
		t.Fatalf("directory is %v with error %v, expected mode 0770", info, err)
	}
	assert.RequireNoError(t, directory.SaveRun(tick.Hello{Source: "a", StartMilliseconds: time.Now().UnixMilli()}))
	waitForReport(t, cfg, func(*status.Report) bool {
		runs, err := directory.ListRuns()
		return err == nil && len(runs) == 0
	})
}

func TestStoppedRelayWaitsForTheGoodbyeOfASourceWithAStopTimeout(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	stop := startNode(t, cfg, isolatedOptions)
	connection, err := unixsocket.Dial(t.Context(), cfg.EventSocket)
	assert.RequireNoError(t, err)
	defer connection.Close()
	replies := bufio.NewScanner(connection)
	exchangeLines := func(request tick.Message) tick.Message {
		_, err := connection.Write(tick.Append(nil, request))
		assert.RequireNoError(t, err)
		replies.Scan()
		reply, err := tick.Parse(replies.Bytes())
		assert.RequireNoError(t, err)
		return reply
	}
	start := time.Now().Unix()
	exchangeLines(tick.Hello{Version: tick.Version, Source: "a", Start: start, Acknowledged: start - 1, StopTimeoutMilliseconds: 60_000})
	go stop()
	time.Sleep(time.Second) // A relay that does not wait has closed the connection by now.
	if reply, isBye := exchangeLines(tick.Goodbye{}).(tick.Bye); !isBye {
		t.Errorf("reply is %+v, expected a bye", reply)
	}
}
