// Package wire holds what the two ends of a connection share: mutual TLS 1.3 with pinned Ed25519 keys, frames, control
// messages and socket options.
package wire

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
)

// The ALPN identifiers. Their number changes with any incompatible change of frames or messages.
const (
	ProtocolName = "kalcount/1"
	// SuspendableProtocolName adds control frames.
	SuspendableProtocolName = "kalcount/1+suspend"
)

// CreateCertificate wraps key in a self-signed certificate. Peers use nothing from it but the public key.
func CreateCertificate(key identity.PrivateKey) tls.Certificate {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Ed25519().Public(), key.Ed25519())
	if err != nil {
		panic(err) // The template is constant and Ed25519 signing cannot fail.
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key.Ed25519()}
}

// NewTLSConfig returns the configuration of either side. The handshake succeeds only if checkPeer accepts the
// peer's key and the peer proves that it holds the private half.
func NewTLSConfig(certificate tls.Certificate, checkPeer func(identity.PublicKey) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
		NextProtos:                  []string{SuspendableProtocolName, ProtocolName},
		Certificates:                []tls.Certificate{certificate},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// There is no certificate authority: VerifyConnection replaces the verification of chain and host name.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := GetPeerKey(state)
			if err != nil {
				return err
			}
			return checkPeer(peer)
		},
	}
}

// GetPeerKey returns the key in the certificate of the peer.
func GetPeerKey(state tls.ConnectionState) (identity.PublicKey, error) {
	if state.NegotiatedProtocol == "" {
		return identity.PublicKey{}, fmt.Errorf("peer does not speak protocol %s", ProtocolName)
	}
	if len(state.PeerCertificates) != 1 {
		return identity.PublicKey{}, fmt.Errorf("peer sent %d certificates, expected 1", len(state.PeerCertificates))
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return identity.PublicKey{}, errors.New("peer's certificate has no Ed25519 key")
	}
	return identity.PublicKey(key), nil
}
