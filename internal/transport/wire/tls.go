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

// The ALPN identifiers.
const (
	// ProtocolName changes with any incompatible change of frames or messages.
	ProtocolName = "kalcount/5"
	// A server negotiates the identifiers of v0.3.0, v0.2.0 and v0.1.0 only to tell the client to upgrade.
	protocol3Name, protocol2Name, protocol1Name = "kalcount/3", "kalcount/2", "kalcount/1"
	// No server negotiates upgradeNotice. One of an earlier protocol logs the identifiers of a client that it refuses.
	upgradeNotice = "upgrade kalcount on this node: the peer speaks protocol 5"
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

// NewClientConfig returns the configuration of a client. The handshake succeeds only if checkPeer accepts the
// peer's key and the peer proves that it holds the private half.
func NewClientConfig(certificate tls.Certificate, checkPeer func(identity.PublicKey) error) *tls.Config {
	return newConfig(certificate, checkPeer, ProtocolName, upgradeNotice)
}

// NewServerConfig is NewClientConfig for a server, which must check the negotiated protocol.
func NewServerConfig(certificate tls.Certificate, checkPeer func(identity.PublicKey) error) *tls.Config {
	return newConfig(certificate, checkPeer, ProtocolName, protocol3Name, protocol2Name, protocol1Name)
}

func newConfig(certificate tls.Certificate, checkPeer func(identity.PublicKey) error, protocolNames ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
		NextProtos:                  protocolNames,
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
