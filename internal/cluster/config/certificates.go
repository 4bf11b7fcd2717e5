package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"path/filepath"
	"time"
)

const (
	caCertificateFile = "ca.crt"
	caKeyFile         = "ca.key"
	certificateYears  = 5
)

func createAuthority(files fileSet) (*tls.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "tablesplit cluster"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	if err := createCertificate(files, template, nil, caCertificateFile, caKeyFile); err != nil {
		return nil, err
	}
	authority, err := tls.X509KeyPair(files[caCertificateFile].data, files[caKeyFile].data)
	return &authority, err
}

// issueCertificates signs a certificate for each of nodes, and sets its CertificateFile and KeyFile.
func issueCertificates(files fileSet, authority *tls.Certificate, nodes []Node) error {
	for i := range nodes {
		node := &nodes[i]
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
		if err := createCertificate(files, template, authority, node.CertificateFile, node.KeyFile); err != nil {
			return err
		}
	}
	return nil
}

// createCertificate makes a key and a certificate, which signs itself if authority is nil.
func createCertificate(files fileSet, template *x509.Certificate, authority *tls.Certificate, certificateFile, keyFile string) error {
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
	files[certificateFile] = generatedFile{pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644}
	files[keyFile] = generatedFile{pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), 0o600}
	return nil
}
