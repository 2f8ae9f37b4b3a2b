package main

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/vector"
)

// signatureBatchLength is one goroutine's share of a full request of parts on a keeper.
const signatureBatchLength = 64

const ballastSizePerCore = 4 << 20

// costs holds the seconds that one core spends on each operation. Those that process bytes process one vector.
type costs struct {
	encapsulate, decapsulate, expandMask, addVector, drawNoise, sign, verify float64
	verifyBatch, addMask                                                     float64
	hash, encrypt, handshake, copyLoopback, writeDurably                     float64
}

type primitiveFigures struct {
	vectorBytes int
	// sentBytes is the mean size of a relay's vector.
	sentBytes float64
	// allCores holds the costs per core while every core runs the same operation.
	oneCore, allCores costs
}

type primitive struct {
	name string
	cost *float64
	run  func(*primitiveState) error
}

func (c *costs) listPrimitives() []primitive {
	return []primitive{
		{"encapsulate", &c.encapsulate, func(s *primitiveState) error {
			_, _, err := mask.Encapsulate(s.publicRoundKey, mask.Context{}, 0)
			return err
		}},
		{"decapsulate", &c.decapsulate, func(s *primitiveState) error {
			_, err := s.roundKey.Decapsulate(s.encapsulation, mask.Context{}, 0)
			return err
		}},
		{"expand a mask", &c.expandMask, func(s *primitiveState) error { s.seed.Expand(s.share); return nil }},
		{"add a vector", &c.addVector, func(s *primitiveState) error { s.sum.Add(s.share); return nil }},
		{"add a mask from its seed, with the residue", &c.addMask, func(s *primitiveState) error {
			s.sum.AddKeyStream(s.seed.NewKeyStream(), s.share)
			s.sum.ComputeResidue()
			return nil
		}},
		{"draw a noise slice", &c.drawNoise, func(s *primitiveState) error {
			s.seed[0]++
			s.round.Noise.WriteSlice(s.seed, &s.round.Measurement, measurement.AllRoles, s.sum)
			return nil
		}},
		{"Ed25519 sign", &c.sign, func(s *primitiveState) error { s.signature = ed25519.Sign(s.key, s.round.Digest[:]); return nil }},
		{"Ed25519 verify", &c.verify, func(s *primitiveState) error {
			return ed25519.VerifyWithOptions(s.key.Public().(ed25519.PublicKey), s.round.Digest[:], s.signature, &ed25519.Options{})
		}},
		{fmt.Sprintf("Ed25519 verify, batch of %d", signatureBatchLength), &c.verifyBatch, func(s *primitiveState) error {
			if slices.Contains(identity.VerifyBatch(s.signatureBatch), false) {
				return errors.New("a signature of the batch is invalid")
			}
			return nil
		}},
		{"SHA-256 of a vector", &c.hash, func(s *primitiveState) error { s.seed = sha256.Sum256(s.share.Bytes()); return nil }},
		{"AES-128-GCM of a vector", &c.encrypt, func(s *primitiveState) error {
			s.ciphertext = s.aead.Seal(s.ciphertext[:0], s.seed[:s.aead.NonceSize()], s.share.Bytes(), nil)
			return nil
		}},
		{"mutual TLS handshake, both ends", &c.handshake, (*primitiveState).performHandshake},
		{"loopback copy of a vector, both ends", &c.copyLoopback, func(s *primitiveState) error {
			var group errgroup.Group
			group.Go(func() error { _, err := s.sender.Write(s.share.Bytes()); return err })
			_, err := io.ReadFull(s.receiver, s.sum.Bytes())
			return errors.Join(err, group.Wait())
		}},
		{"append a vector and fsync (wall time)", &c.writeDurably, func(s *primitiveState) error {
			_, err := s.file.Write(s.share.Bytes())
			return errors.Join(err, s.file.Sync())
		}},
	}
}

// primitiveState holds the inputs and outputs of one core.
type primitiveState struct {
	round                                                *protocol.Round
	roundKey                                             mask.RoundKey
	publicRoundKey, encapsulation, signature, ciphertext []byte
	seed                                                 mask.Seed
	share, sum                                           vector.Vector
	key                                                  ed25519.PrivateKey
	signatureBatch                                       []identity.SignedMessage
	aead                                                 cipher.AEAD
	tlsConfig                                            *tls.Config
	sender, receiver                                     net.Conn
	file                                                 *os.File
}

func newPrimitiveState(round *protocol.Round, listener net.Listener, directory string) (s *primitiveState, err error) {
	s = &primitiveState{round: round, share: vector.New(round.Shape), sum: vector.New(round.Shape), key: protocoltest.NewKey("benchmark").Ed25519()}
	s.roundKey, err = mask.NewRoundKey(round.Digest)
	if err != nil {
		return nil, err
	}
	s.publicRoundKey, s.signature = s.roundKey.Public(), ed25519.Sign(s.key, round.Digest[:])
	signed := identity.SignedMessage{Signer: identity.PublicKey(s.key[ed25519.SeedSize:]), Message: round.Digest[:], Signature: s.signature}
	s.signatureBatch = slices.Repeat([]identity.SignedMessage{signed}, signatureBatchLength)
	s.encapsulation, s.seed, err = mask.Encapsulate(s.publicRoundKey, mask.Context{}, 0)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(s.seed[:16])
	if err != nil {
		return nil, err
	}
	s.aead, err = cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), s.key.Public(), s.key)
	if err != nil {
		return nil, err
	}
	s.tlsConfig = &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: s.key}},
		// As in the product, a peer proves its key and there is no certificate chain.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, SessionTicketsDisabled: true,
	}
	s.sender, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	s.receiver, err = listener.Accept()
	if err != nil {
		return nil, err
	}
	s.file, err = os.CreateTemp(directory, "fsync-")
	return s, err
}

func (s *primitiveState) performHandshake() error {
	clientEnd, serverEnd := net.Pipe()
	var group errgroup.Group
	group.Go(func() error { return errors.Join(tls.Server(serverEnd, s.tlsConfig).Handshake(), serverEnd.Close()) })
	err := tls.Client(clientEnd, s.tlsConfig).Handshake()
	return errors.Join(err, clientEnd.Close(), group.Wait())
}

func (b *benchmark) measurePrimitives(context.Context) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	round := b.buildRound()
	states := make([]*primitiveState, runtime.GOMAXPROCS(0))
	for index := range states {
		states[index], err = newPrimitiveState(round, listener, b.directory)
		if err != nil {
			return err
		}
		defer states[index].sender.Close()
		defer states[index].receiver.Close()
		defer states[index].file.Close()
	}
	// With a small heap that all cores share, the primitives that allocate would mostly wait for garbage collections.
	ballast := make([]byte, len(states)*ballastSizePerCore)
	defer runtime.KeepAlive(ballast)
	b.primitives = &primitiveFigures{vectorBytes: round.Shape.GetByteCount()}
	for _, relay := range b.plan.Relays {
		b.primitives.sentBytes += float64(round.GetShape(relay.Roles).GetByteCount()) / float64(len(b.plan.Relays))
	}
	duration := time.Duration(b.scaleCount(400, 50)) * time.Millisecond
	return errors.Join(b.primitives.oneCore.measureCosts(states[:1], duration), b.primitives.allCores.measureCosts(states, duration))
}

// measureCosts repeats each primitive for duration on one core per state.
func (c *costs) measureCosts(states []*primitiveState, duration time.Duration) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(states)))
	for _, operation := range c.listPrimitives() {
		var group errgroup.Group
		var totalCount atomic.Int64
		start := time.Now()
		for _, state := range states {
			group.Go(func() (err error) {
				var count int64
				for ; err == nil && (count == 0 || time.Since(start) < duration); count++ {
					err = operation.run(state)
				}
				totalCount.Add(count)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("%s: %w", operation.name, err)
		}
		*operation.cost = time.Since(start).Seconds() * float64(len(states)) / float64(totalCount.Load())
	}
	return nil
}
