package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/status/ledgerstatus"
	"github.com/kalvane/kalcount/internal/system"
	"github.com/kalvane/kalcount/internal/tally"
	"github.com/kalvane/kalcount/internal/transport/peerserver"
	"github.com/kalvane/kalcount/internal/web"
)

// collector is a keeper or the tally.
type collector interface {
	node.Machine
	node.Server
	GetHealth() node.Health
	GetLedger() *ledger.Ledger
}

// startCollector creates the state machine before it listens, because that is when a keeper erases used keys.
func (d *daemon) startCollector(ctx context.Context) (node.Machine, error) {
	var machine collector
	var server *peerserver.Server
	var getNetworkUpdate func() *protocol.NetworkUpdate
	var getPollSchedule func() node.PollSchedule
	if d.config.Role == config.Tally {
		// The tally announces only in answers to the requests that server has passed to it.
		d.environment.AnnounceAdmission = func(relayCount int) *protocol.Admission { return server.AnnounceAdmission(relayCount) }
		d.environment.CountReceivedBytes = func(peer identity.PublicKey) int { return server.CountReceivedBytes(peer) }
		// One round's reports and the next one's enrollments can wait at once, and other requests need sockets too.
		d.environment.MaxQueuedUploads = max(d.descriptors.Relays/3, 1)
		d.environment.RawClock = system.OpenRawClock(d.logger)
		tallyMachine := tally.New(d.environment)
		machine = tallyMachine
		getPollSchedule = tallyMachine.GetPollSchedule
		getNetworkUpdate = machine.GetLedger().GetNetworkUpdate
	} else {
		machine = d.newKeeper(ctx)
		getPollSchedule = machine.GetLedger().GetPollSchedule
	}
	d.services.AddCloser(d.runtime.StopTasks)
	d.replicator = d.newReplicator(ctx, machine)
	d.settings.AttachLedger(machine.GetLedger(), d.replicator.GetCommandState)

	peerListener, peerErr := d.services.ListenTCP(ctx, peerserver.Listen, "listen", d.config.Listen)
	httpListener, httpErr := d.services.ListenTCP(ctx, new(net.ListenConfig).Listen, "http_listen", d.config.HTTPListen)
	listeners, statusErr := d.services.ListenForStatus(ctx, d.config)
	if err := errors.Join(peerErr, httpErr, statusErr); err != nil {
		return nil, err
	}
	server = peerserver.New(d.environment.Key, wrap[node.Server](d.options.WrapServer, d.replicator.WrapServer(machine)), d.logger, peerserver.Options{
		MaxHandshakes:      d.descriptors.Handshakes,
		MaxRelaySockets:    d.descriptors.Relays,
		MaxHeldConnections: cmp.Or(d.config.MaxHeldConnections, peerserver.DefaultMaxHeldConnections),
		GetNetworkUpdate:   getNetworkUpdate,
		GetPollSchedule:    getPollSchedule,
	})
	if d.config.Role == config.Tally {
		server.Calibrate()
	}
	d.services.Start("listen", func() error { return server.Serve(wrap(d.options.WrapListener, peerListener)) }, server.Close)

	rosters := &follow.Poller{Config: d.config, Logger: d.logger, GetSettings: d.settings.GetSettings, FetchVersion: d.replicator.FetchVersion}
	d.settings.StartReplication(ctx, d.replicator, d.services.Go)
	if d.config.FollowRoster != nil {
		d.services.Go(func() { rosters.Run(ctx) })
	}

	source := web.Source{Ledger: machine.GetLedger(), GetHealth: machine.GetHealth, GetGenerations: machine.GetLedger().GetGenerations}
	checker := &web.ResultChecker{Source: source}
	d.services.Go(func() { checker.Run(ctx) })
	getReport := func() *status.Report { return d.buildCollectorReport(machine, rosters, checker) }
	listeners.RefreshStatus = func() []node.Problem { return pollSiblings(machine.GetLedger()) }
	d.services.ServeStatus(listeners, d.descriptors.Metrics, getReport)
	mux := http.NewServeMux()
	status.RegisterHandlers(mux, getReport)
	mux.Handle("/", web.NewHandler(source))
	d.services.StartHTTP("http_listen", httpListener, d.descriptors.HTTP, mux)
	return machine, nil
}

func (d *daemon) newReplicator(ctx context.Context, machine collector) *control.Replicator {
	replicator := &control.Replicator{Ledger: machine.GetLedger(), Node: &control.Node{
		Files: installed.OpenNonblocking(d.config), Runtime: control.SystemRuntime{Context: ctx, Call: d.environment.Call},
		Key: d.environment.Key, Slot: d.config.NodeIndex, Output: io.Discard,
	}}
	if tallyMachine, isTally := machine.(*tally.Tally); isTally {
		replicator.GetLatestDraft = tallyMachine.GetLatestDraft
	}
	return replicator
}

func (d *daemon) buildCollectorReport(machine collector, rosters *follow.Poller, checker *web.ResultChecker) *status.Report {
	report := d.buildReport(machine.GetHealth())
	report.NodeIndex = d.config.NodeIndex
	report.Problems = slices.Concat(report.Problems, d.replicator.ListProblems(), rosters.ListProblems(), checker.ListProblems())
	ledgerstatus.AddToReport(report, machine.GetLedger())
	if tallyMachine, isTally := machine.(*tally.Tally); isTally {
		report.Absence = tallyMachine.GetAbsence()
	}
	return report
}
