package erasure

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/harness"
)

const frameHeaderSize = 12

// recorder terminates TLS between one relay and the tally, with the identity keys of both, and keeps the plaintext.
type recorder struct {
	mutex  sync.Mutex
	frames [][]byte
}

func newTLSConfig(t *testing.T, node *harness.Node) *tls.Config {
	key, err := config.LoadKey(filepath.Join(node.Directory, "identity.key"))
	assert.RequireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Ed25519().Public(), key.Ed25519())
	assert.RequireNoError(t, err)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key.Ed25519()}},
		NextProtos:   []string{"kalcount/5"}, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, SessionTicketsDisabled: true,
	}
}

// insertRecorder gives a relay that is not running a network file in which the recorder is the tally's address.
func insertRecorder(t *testing.T, network *harness.Network, relay *harness.Node) *recorder {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", newTLSConfig(t, network.Tally))
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	generations, err := config.LoadNetwork(network.GetNetworkFile())
	assert.RequireNoError(t, err)
	tallyAddress := generations.GetLatest().Tally.Address
	clientConfig := newTLSConfig(t, relay)
	generations.GetLatest().Tally.Address = listener.Addr().String()
	path := relay.Directory + ".network.toml"
	assert.RequireNoError(t, installed.WriteNetwork(path, generations))
	assert.RequireNoError(t, relay.SetConfigValue("network", path))

	r := new(recorder)
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := tls.Dial("tcp", tallyAddress, clientConfig)
			if err != nil {
				_ = downstream.Close()
				continue
			}
			go r.forwardFrames(downstream, upstream)
			go r.forwardFrames(upstream, downstream)
		}
	}()
	return r
}

func (r *recorder) forwardFrames(input, output net.Conn) {
	defer input.Close()
	defer output.Close()
	for {
		frame := make([]byte, frameHeaderSize)
		if _, err := io.ReadFull(input, frame); err != nil {
			return
		}
		frame = append(frame, make([]byte, binary.BigEndian.Uint32(frame))...)
		if _, err := io.ReadFull(input, frame[frameHeaderSize:]); err != nil {
			return
		}
		r.mutex.Lock()
		r.frames = append(r.frames, frame)
		r.mutex.Unlock()
		for record := range slices.Chunk(frame, 1500) {
			if _, err := output.Write(record); err != nil {
				return
			}
		}
	}
}

// captureTraffic returns the frames of both directions so far.
func (r *recorder) captureTraffic() (result snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, frame := range r.frames {
		result = append(result, region{fmt.Sprint("frame ", index), frame})
	}
	return result
}

// listMessages returns the recorded messages of one type.
func listMessages[Message any](t *testing.T, r *recorder) (messages []*Message) {
	for _, frame := range r.captureTraffic() {
		decoded, err := protocol.DecodeMessage(frame.data[frameHeaderSize:])
		assert.RequireNoError(t, err)
		if message, isMatch := decoded.(*Message); isMatch {
			messages = append(messages, message)
		}
	}
	return messages
}
