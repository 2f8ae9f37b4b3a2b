// Package nodehost runs the product's daemon for one collector, or for a group of relays, in a process that the
// supervisor has started.
package nodehost

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/system"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/failpoint"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/unixsocket"
	"github.com/kalvane/kalcount/internal/worker"
)

// DeriveNoiseSeed gives a relay's worker the seed from which the oracle draws the same noise.
func DeriveNoiseSeed(request *mask.LayerRequest) [32]byte {
	return workload.DeriveNoiseSeed(readWorkloadSeed(), request.RoundStart, request.Context.Relay)
}

// Run serves the supervisor's commands until SIGTERM or the end of standard input.
func Run() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	commands := make(chan *control.Command)
	go func() {
		control.Receive(os.Stdin, func(command *control.Command) { commands <- command })
		close(commands)
		stop()
	}()
	first := <-commands
	if first == nil || first.Nodes == nil {
		return errors.New("the first command lists no nodes")
	}
	if path := first.Nodes.ProfilePath; path != "" {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		allocations, err := os.Create(strings.TrimSuffix(path, ".pprof") + "-allocs.pprof")
		if err != nil {
			return err
		}
		defer allocations.Close()
		defer func() { _ = pprof.Lookup("allocs").WriteTo(allocations, 0) }()
	}
	return runNodes(ctx, first, commands)
}

func runNodes(ctx context.Context, first *control.Command, commands <-chan *control.Command) error {
	spec := first.Nodes
	events := control.NewWriter(os.Stdout)
	configs := make([]*config.Config, len(spec.ConfigPaths))
	for position, path := range spec.ConfigPaths {
		var err error
		configs[position], err = config.Load(path)
		if err != nil {
			return err
		}
	}
	system.TuneProcess(configs[0].Role)
	settings, err := installed.LoadSettings(configs[0])
	if err != nil {
		return err
	}
	injector := failpoint.NewInjector(spec, settings, events)
	injector.SetConditions(first.Conditions)

	group, ctx := errgroup.WithContext(ctx)
	var starting sync.WaitGroup
	starting.Add(len(configs))
	for position, cfg := range configs {
		options := buildOptions(injector, position, cfg, starting.Done)
		options.Settings = settings
		group.Go(func() error { return daemon.Run(ctx, cfg, options) })
		if spec.IsCopy {
			source, err := client.Open(cfg.EventSocket, client.Options{Dial: unixsocket.Dial})
			if err != nil {
				return err
			}
			time.AfterFunc(spec.CopySourceEnd.Sub(truetime.Now()), func() { _ = source.Close(ctx) })
		}
	}
	go func() {
		starting.Wait()
		events.Send(control.Event{ID: first.ID})
		for command := range commands {
			handleCommand(command, injector, events)
		}
	}()
	return group.Wait()
}

func buildOptions(injector *failpoint.Injector, position int, cfg *config.Config, markStarted func()) daemon.Options {
	wrapper := injector.NewNode(position)
	var masker node.Masker
	if cfg.Role == config.Relay {
		masker = wrapper.WrapMasker(worker.NewMasker(DeriveNoiseSeed))
	}
	return daemon.Options{
		Masker: masker, DrawNoiseSeed: deriveTallySeed, WrapRoundKeys: seedTopUps,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: cfg.LogLevel})).With("node", filepath.Base(filepath.Dir(cfg.Path))),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			wrapper.ObserveDial()
			return injector.Outbound.Dial(ctx, func() (net.Conn, error) { return transport.Dial(ctx, network, address) })
		},
		WrapListener: injector.Inbound.WrapListener,
		WrapStore:    injector.WrapStore,
		WrapServer:   wrapper.WrapServer,
		WrapRuntime: func(inner node.Runtime) node.Runtime {
			defer markStarted()
			return wrapper.WrapRuntime(inner)
		},
	}
}

func handleCommand(command *control.Command, injector *failpoint.Injector, events *control.Writer) {
	answer := control.Event{ID: command.ID}
	switch {
	case command.Conditions != nil:
		injector.SetConditions(command.Conditions)
	case command.Sample:
		answer.Usage = control.MeasureUsage()
		answer.Usage.SentBytes = injector.Inbound.SentBytes.Load() + injector.Outbound.SentBytes.Load()
	case command.Repeat != nil:
		injector.Repeat(command.Repeat)
	}
	events.Send(answer)
}
