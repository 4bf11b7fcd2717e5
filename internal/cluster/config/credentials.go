package config

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// TokenVariable names the environment variable that overrides Credentials.AdminTokenFile.
const TokenVariable = "TABLESPLIT_TOKEN"

// Credentials names the files with a cluster's secrets.
type Credentials struct {
	// TokensFile lists the hashes of the valid tokens. Nodes reload it when it changes.
	TokensFile string `yaml:"tokens_file"`
	// NodeTokenFile holds the token that nodes present to each other.
	NodeTokenFile string `yaml:"node_token_file"`
	// AdminTokenFile holds the token that the command line presents.
	AdminTokenFile string `yaml:"admin_token_file"`
	// CAFile holds the certificates that sign the nodes' certificates. Setting it turns TLS on.
	CAFile string `yaml:"ca_file,omitempty"`
}

// Token is an entry of the tokens file.
type Token struct {
	Name   string `yaml:"name" json:"name"`
	Right  string `yaml:"right" json:"right"`
	SHA256 string `yaml:"sha256" json:"-"`
}

// Tokens is the tokens file.
type Tokens struct {
	FormatVersion int     `yaml:"format_version"`
	Tokens        []Token `yaml:"tokens"`
}

// LoadTokens reads and validates the tokens file.
func (c *Config) LoadTokens() (*Tokens, error) {
	tokens, path := &Tokens{}, c.ResolvePath(c.Credentials.TokensFile)
	document, err := decodeFile(path, tokens)
	if err != nil {
		return nil, err
	}
	return tokens, locateError(path, document, tokens.validate())
}

// SaveTokens writes the tokens file.
func (c *Config) SaveTokens(tokens *Tokens) error {
	return encodeFile(c.ResolvePath(c.Credentials.TokensFile), tokens, 0o600)
}

// EditTokens applies edit to the tokens file. Concurrent edits run one after another, so none is lost.
func (c *Config) EditTokens(ctx context.Context, edit func(*Tokens) error) error {
	return fsutil.RunLocked(ctx, filepath.Dir(c.ResolvePath(c.Credentials.TokensFile)), func() error {
		tokens, err := c.LoadTokens()
		if err == nil {
			err = edit(tokens)
		}
		if err != nil {
			return err
		}
		return c.SaveTokens(tokens)
	})
}

func (t *Tokens) validate() error {
	if t.FormatVersion != FormatVersion {
		return newKeyError("format_version", "is %d, and this release reads version %d", t.FormatVersion, FormatVersion)
	}
	for i, token := range t.Tokens {
		if _, err := rpc.ParseRight(token.Right); err != nil {
			return newKeyError(fmt.Sprintf("tokens.%d.right", i), "%v", err)
		}
		if hash, err := hex.DecodeString(token.SHA256); err != nil || len(hash) != sha256.Size {
			return newKeyError(fmt.Sprintf("tokens.%d.sha256", i), "must be 64 hexadecimal digits")
		}
	}
	return nil
}

// Create adds a token and returns its secret, which is not stored.
func (t *Tokens) Create(name string, right rpc.Right) (string, error) {
	if name == "" || strings.ContainsFunc(name, unicode.IsControl) {
		return "", fmt.Errorf("token name %q is empty or has a control character", name)
	}
	if slices.ContainsFunc(t.Tokens, func(token Token) bool { return token.Name == name }) {
		return "", fmt.Errorf("a token named %q exists", name)
	}
	secret := rand.Text()
	t.Tokens = append(t.Tokens, Token{Name: name, Right: right.String(), SHA256: hashSecret(secret)})
	return secret, nil
}

// Revoke removes a token, unless it is the last one with the admin or node right.
func (t *Tokens) Revoke(name string) error {
	i := slices.IndexFunc(t.Tokens, func(token Token) bool { return token.Name == name })
	if i < 0 {
		return fmt.Errorf("no token is named %q", name)
	}
	right, remaining := t.Tokens[i].Right, slices.Delete(slices.Clone(t.Tokens), i, i+1)
	isEssential := right == rpc.RightAdmin.String() || right == rpc.RightNode.String()
	if isEssential && !slices.ContainsFunc(remaining, func(token Token) bool { return token.Right == right }) {
		return fmt.Errorf("%q is the last token with the %s right: create its successor first", name, right)
	}
	t.Tokens = remaining
	return nil
}

// Authenticate returns the holder of secret. Only hashes are compared, so the time taken reveals nothing of a secret.
func (t *Tokens) Authenticate(secret string) (rpc.Identity, bool) {
	hash := hashSecret(secret)
	for _, token := range t.Tokens {
		if strings.EqualFold(token.SHA256, hash) && secret != "" {
			right, err := rpc.ParseRight(token.Right)
			return rpc.Identity{Name: token.Name, Right: right}, err == nil
		}
	}
	return rpc.Identity{}, false
}

func hashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// ReadAdminToken returns the token for the command line.
func (c *Config) ReadAdminToken() (string, error) {
	if token := os.Getenv(TokenVariable); token != "" {
		return token, nil
	}
	if c.Credentials.AdminTokenFile == "" {
		return "", fmt.Errorf("no token: set %s, or credentials.admin_token_file in %s", TokenVariable, c.Path)
	}
	return c.readSecret(c.Credentials.AdminTokenFile)
}

// ReadNodeToken returns the token that nodes present to each other.
func (c *Config) ReadNodeToken() (string, error) { return c.readSecret(c.Credentials.NodeTokenFile) }

func (c *Config) readSecret(path string) (string, error) {
	data, err := os.ReadFile(c.ResolvePath(path))
	return strings.TrimSpace(string(data)), err
}

// LoadClientTLS returns the TLS settings of a client, or nil if TLS is off.
func (c *Config) LoadClientTLS() (*tls.Config, error) {
	if c.Credentials.CAFile == "" {
		return nil, nil
	}
	path := c.ResolvePath(c.Credentials.CAFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}, nil
}

// LoadNodeTLS returns the TLS settings of a node as both server and client, or nil if TLS is off.
func (c *Config) LoadNodeTLS(node *Node) (*tls.Config, error) {
	settings, err := c.LoadClientTLS()
	if settings == nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(c.ResolvePath(node.CertificateFile), c.ResolvePath(node.KeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the certificate of node %s: %w", node.Name, err)
	}
	settings.Certificates = []tls.Certificate{certificate}
	settings.ClientCAs, settings.ClientAuth = settings.RootCAs, tls.VerifyClientCertIfGiven
	return settings, nil
}

// GetCertificateExpiry returns the earliest NotAfter in the chain of a result of LoadNodeTLS, or zero if TLS is off.
func GetCertificateExpiry(settings *tls.Config) (expiry time.Time) {
	if settings == nil {
		return expiry
	}
	for _, encoded := range settings.Certificates[0].Certificate {
		if certificate, err := x509.ParseCertificate(encoded); err == nil && (expiry.IsZero() || certificate.NotAfter.Before(expiry)) {
			expiry = certificate.NotAfter
		}
	}
	return expiry
}

// NewAdminPool returns connections with the command line's credentials.
func (c *Config) NewAdminPool(caller string) (*rpc.Pool, error) {
	token, err := c.ReadAdminToken()
	if err != nil {
		return nil, err
	}
	settings, err := c.LoadClientTLS()
	if err != nil {
		return nil, err
	}
	return rpc.NewPool(rpc.PoolOptions{Caller: caller, Token: token, TLS: settings}), nil
}
