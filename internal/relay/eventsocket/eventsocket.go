// Package eventsocket maintains a relay's event socket and the files beside it: the sources' run files, and the loss markers.
package eventsocket

import (
	"context"
	"fmt"
	"log/slog"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// runFileSyncInterval can be long, because the removal of a run file costs the round in any case.
const runFileSyncInterval = 5 * time.Second

// Socket is a relay's listener. Only its owner may touch the run files.
type Socket struct {
	*unixsocket.Listener
	// startConfig is the configuration at the relay's start.
	startConfig *config.Config
	key         identity.PublicKey
	groupID     int
	logger      *slog.Logger

	mutex sync.Mutex
	// config has the declared sources. runFileErr is the error of the latest update of their run files.
	config     *config.Config
	runFileErr error
}

// Listen creates the event socket of cfg. DeclareSources must precede the first Accept, so that a source finds its run file.
func Listen(ctx context.Context, cfg *config.Config, key identity.PublicKey, logger *slog.Logger) (*Socket, error) {
	groupID, err := lookUpGroup(cfg.EventSocketGroup)
	if err != nil {
		return nil, fmt.Errorf("event_socket_group: %w", err)
	}
	listener, err := unixsocket.Listen(ctx, cfg.EventSocket, 0o660, groupID)
	if err != nil {
		return nil, fmt.Errorf("event_socket: %w", err)
	}
	s := &Socket{Listener: listener, startConfig: cfg, key: key, groupID: groupID, logger: logger}
	listener.OnRebind = func(err error) {
		if err != nil {
			logger.Error("the event socket has been removed, and cannot be created again", "path", cfg.EventSocket, "error", err)
		} else {
			logger.Warn("the event socket had been removed, and has been created again", "path", cfg.EventSocket)
			s.syncRunFiles()
		}
	}
	return s, nil
}

// lookUpGroup returns the ID of a group given by name or number, and -1 for the empty string.
func lookUpGroup(name string) (int, error) {
	if name == "" {
		return -1, nil
	}
	if id, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(id), nil
	}
	group, err := user.LookupGroup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(group.Gid)
}

// DeclareSources creates the run files of the sources in cfg, and returns their declaration.
func (s *Socket) DeclareSources(cfg *config.Config) (relay.Declaration, error) {
	learnedCount, err := migrate.ReadSourceCount(cfg)
	if err != nil {
		return relay.Declaration{}, err
	}
	declaration := relay.Declaration{EventTypes: cfg.EventTypes, LearnedCount: learnedCount}
	for _, name := range cfg.ListSources() {
		declaration.Sources = append(declaration.Sources, stream.FormatSource(name, stream.FormatKey(s.key[:])))
	}
	s.mutex.Lock()
	s.config = cfg
	s.mutex.Unlock()
	s.syncRunFiles()
	return declaration, nil
}

// ReloadSources declares the sources that the configuration's file has now.
func (s *Socket) ReloadSources() (relay.Declaration, error) {
	cfg, err := config.Load(s.startConfig.Path)
	if err == nil {
		err = cfg.RequireRole(config.Relay)
	}
	if err != nil {
		return relay.Declaration{}, err
	}
	// The socket moves only at a restart.
	cfg.EventSocket = s.startConfig.EventSocket
	return s.DeclareSources(cfg)
}

func (s *Socket) syncRunFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := installed.Open(s.config).SyncRunFiles(s.key, s.groupID)
	if err != nil && s.runFileErr == nil {
		s.logger.Error("cannot update the run files beside the event socket", "error", err)
	}
	s.runFileErr = err
}

// CheckOrphanedDaemons implements relay.Options.CheckOrphanedDaemons.
func (s *Socket) CheckOrphanedDaemons(source string) map[string]int64 {
	name, _, _ := strings.Cut(source, "@")
	if !stream.IsSourceName(name) {
		return nil
	}
	return runfile.CheckOrphanedDaemons(s.startConfig.EventSocket, name)
}

// KeepRunFiles creates removed run files again, until ctx ends.
func (s *Socket) KeepRunFiles(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(unixsocket.ComputeAlignedDelay(runFileSyncInterval)):
			s.syncRunFiles()
		}
	}
}

// AddProblems reports a socket or run files that cannot be created again.
func (s *Socket) AddProblems(health node.Health) node.Health {
	if err := s.GetError(); err != nil {
		health.Headline = "No source can connect to this relay, because its event socket is gone."
		health.Problems = slices.Insert(health.Problems, 0, node.Problem{
			Kind: node.NoSource, Description: fmt.Sprintf("The event socket has been removed, and cannot be created again: %v.", err),
			Action: "Restore its directory and restart the relay, or set event_socket to a directory that no other service removes.",
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runFileErr != nil {
		health.Problems = append(health.Problems, node.Problem{
			Kind: node.StorageFailing, Description: fmt.Sprintf("The run files cannot be updated: %v.", s.runFileErr),
			Action: "Let the relay write to the directory of its event socket. A daemon without a run file costs each round.",
		})
	}
	return health
}
