package keystore

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"runtime/debug"
	"sync"
	"syscall"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/internal/worker"
)

// keyServer is the child's side of keyWorker.
type keyServer struct {
	startRequest
	holder keyshare.Holder
}

// ServeRoundKey returns when the parent's end of the pipe closes. The process also ends with its lease.
func ServeRoundKey() error {
	// A terminal or service manager signals the whole process group. The parent decides when this process ends.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	var server keyServer
	if err := worker.ReadMessage(os.Stdin, &server.startRequest); err != nil {
		return err
	}
	if err := worker.WriteMessage(os.Stdout, keyResponse{Failure: newFailure(server.loadFile())}); err != nil {
		return err
	}
	var idleLease lease
	idleLease.beginRequest(server.LeaseDuration)()
	var writeMutex sync.Mutex
	var lastEnrollments []codec.Digest
	for {
		var request keyRequest
		if err := worker.ReadMessage(os.Stdin, &request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if request.hasEnrollments() && !request.RepeatsEnrollments {
			lastEnrollments = codec.SplitDigests(request.JoinedEnrollments)
		}
		request.enrollments = lastEnrollments
		request.JoinedEnrollments = nil
		endRequest := idleLease.beginRequest(request.LeaseDuration)
		go func() {
			defer endRequest()
			response := keyResponse{ID: request.ID}
			response.Failure = newFailure(server.handle(&request, &response))
			writeMutex.Lock()
			defer writeMutex.Unlock()
			_ = worker.WriteMessage(os.Stdout, &response) // If the parent has exited, the read loop ends the process.
		}()
	}
}

// loadFile also syncs the file, since its creator may have crashed before syncing.
func (s *keyServer) loadFile() error {
	err := useKeyFile(os.OpenFile, string(s.Path), os.O_RDONLY, func(file *os.File, size int64) error {
		return errors.Join(file.Sync(), loadKey(file, size, s.ID, &s.holder))
	})
	if s.AllowsEmpty && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *keyServer) handle(request *keyRequest, response *keyResponse) (err error) {
	info := node.RoundKeyInfo{KeyID: s.ID, PublicKey: request.PublicKey, Placement: request.Placement, Grants: request.Grants}
	var secret []byte
	path := string(s.Path)
	switch request.Operation {
	case operationPing:
	case operationCreate:
		if info.Placement == nil {
			info.PublicKey, secret, err = s.holder.Generate()
		} else {
			info.PublicKey, secret, err = s.holder.GenerateSplit(info.Placement.Slot)
		}
		response.Bytes = info.PublicKey
	case operationCombine:
		secret, err = s.holder.Combine(info.PublicKey, info.Placement.Slot, request.Sealed)
	case operationRefresh:
		secret, err = s.holder.Refresh(info.Placement.Slot, request.Epoch)
		path += replacementSuffix
	case operationDeriveSuccessorPieces:
		response.Successors, err = s.holder.DeriveSuccessorPieces(info.Placement.Slot, request.Proposal)
	case operationGetRecipient:
		response.Bytes, err = s.holder.GetRecipient()
	case operationSeal:
		response.Bytes, err = s.holder.Seal(request.PublicKey)
	case operationCreateEscrowKey:
		response.Bytes, err = s.createEscrowKey(request.EscrowKey)
	case operationAdvanceEscrowKey:
		err = s.advanceEscrowKey(request.EscrowKey, request.NewEscrowKey)
	case operationSealEscrow:
		response.Bytes, err = s.sealEscrow(info.Placement.Slot, request.PublicKey)
	case operationOpenEscrow:
		secret, err = s.openEscrow(request)
	case operationDeriveSumKey:
		response.SumKey, err = s.holder.DeriveSumKey(info.Placement.Slot, request.Proposal)
	case operationSum:
		response.Sum, err = s.holder.Sum(request.Scope, request.Proposal, request.enrollments, request.TopUp)
	default:
		err = s.handleMasks(request, response)
	}
	if err != nil || secret == nil {
		return err
	}
	return wrapStorageError(writeKeyFile(path, info, secret))
}

func (s *keyServer) handleMasks(request *keyRequest, response *keyResponse) error {
	accumulator, err := s.holder.GetAccumulator()
	switch {
	case err != nil:
	case request.Operation == operationPrepareSum:
		accumulator.PrepareSum(request.Scope, request.enrollments)
		// The vote waits until the kernel has freed every page of this process.
		debug.FreeOSMemory()
	case request.Operation == operationDeriveAuditPadKey:
		response.Bytes = accumulator.DeriveAuditPadKey()
	default:
		response.Tags = accumulator.Add(request.Scope, request.Parts)
		for index := range request.Parts {
			response.AuditShares = append(response.AuditShares, vector.EncodeWords(request.Parts[index].AuditShare))
		}
	}
	return err
}
