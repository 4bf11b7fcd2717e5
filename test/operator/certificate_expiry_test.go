package operator

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

func TestNewClientWritesAfterTheCertificateOfTheLeaderHasExpired(t *testing.T) {
	// The preferred leader regains its role within this time. If it does not, the write must succeed too.
	const validity = 6 * time.Second
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 2, TLS: true}})
	cluster := s.cluster.Config
	leader := must(cluster.FindNode(cluster.GetInitialGroups()[routing.TotalGroup][0]))
	s.requireNoError(s.cluster.StopNode(t.Context(), leader.Name))

	authority := must(tls.LoadX509KeyPair(cluster.ResolvePath(cluster.Credentials.CAFile), cluster.ResolvePath("ca.key")))
	template := must(cluster.LoadNodeTLS(leader)).Certificates[0].Leaf
	template.NotAfter = time.Now().Add(validity)
	certificate := must(x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey))
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	s.requireNoError(os.WriteFile(cluster.ResolvePath(leader.CertificateFile), encoded, 0o600))
	s.requireNoError(s.cluster.StartNode(leader.Name))
	s.waitUntil("the certificate has expired", func() bool { return time.Now().After(template.NotAfter) })

	_, err := s.connect(cluster).Put(t.Context(), client.Row{"account_id": 1, "shipment_id": 1})
	s.requireNoError(err)
}
