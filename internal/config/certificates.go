package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tablesplit/tablesplit/internal/fsutil"
)

const (
	caCertificateFile = "ca.crt"
	caKeyFile         = "ca.key"
	certificateYears  = 5
)

func (c *Config) createAuthority() error {
	c.Credentials.CAFile = caCertificateFile
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "tablesplit cluster"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	return c.writeCertificate(template, nil, caCertificateFile, caKeyFile)
}

// issueCertificate signs a certificate for the node with the generated authority.
func (c *Config) issueCertificate(node *Node) error {
	authority, err := tls.LoadX509KeyPair(c.ResolvePath(c.Credentials.CAFile), c.ResolvePath(caKeyFile))
	if err != nil {
		return fmt.Errorf("load the certificate authority to sign for node %s: %w", node.Name, err)
	}
	host, _, err := net.SplitHostPort(node.Address)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: node.Name}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	base := filepath.Join("certificates", node.Name)
	node.CertificateFile, node.KeyFile = base+".crt", base+".key"
	if err := os.MkdirAll(c.ResolvePath(filepath.Dir(base)), 0o700); err != nil {
		return err
	}
	return c.writeCertificate(template, &authority, node.CertificateFile, node.KeyFile)
}

// writeCertificate makes a key and a certificate, which signs itself if authority is nil.
func (c *Config) writeCertificate(template *x509.Certificate, authority *tls.Certificate, certificateFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	// The validity starts a day early for hosts whose clocks are behind.
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(certificateYears, 0, 0)
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		fsutil.ReplaceFile(c.ResolvePath(certificateFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644),
		fsutil.ReplaceFile(c.ResolvePath(keyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), 0o600),
	)
}
