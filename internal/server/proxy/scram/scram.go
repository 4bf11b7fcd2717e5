// Package scram implements both sides of SCRAM-SHA-256 (RFC 5802 and 7677), with tls-server-end-point binding.
//
// The proxy never learns a client's password. It recovers the ClientKey from the client's proof, and logs in to the
// server with that. The libraries for SCRAM neither expose that key nor accept one.
package scram

import (
	"crypto"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	_ "crypto/sha512" // for GetBindingData
	"crypto/x509"
	"encoding/base64"
	"errors"
	"strconv"
	"strings"

	"golang.org/x/text/secure/precis"
)

// The SASL mechanisms.
const (
	Mechanism            = "SCRAM-SHA-256"
	MechanismWithBinding = "SCRAM-SHA-256-PLUS"
)

const bindingHeader = "p=tls-server-end-point,,"

var (
	// ErrWrongProof means that the peer does not know the password.
	ErrWrongProof = errors.New("the SCRAM proof does not match the password")
	// ErrMalformed means that a message does not follow the RFC, or contradicts the channel.
	ErrMalformed = errors.New("malformed SCRAM message, or wrong channel binding")
)

var encoding = base64.StdEncoding

// Verifier is what a server stores of a password.
type Verifier struct {
	IterationCount             int
	Salt, StoredKey, ServerKey []byte
}

// Keys is enough to log in to a server that has the Verifier.
type Keys struct {
	Verifier
	ClientKey []byte
}

// ParseVerifier decodes pg_authid.rolpassword.
func ParseVerifier(text string) (verifier Verifier, isValid bool) {
	parts := strings.FieldsFunc(text, func(character rune) bool { return character == '$' || character == ':' })
	if len(parts) != 5 || parts[0] != Mechanism {
		return Verifier{}, false
	}
	var errs [4]error
	verifier.IterationCount, errs[0] = strconv.Atoi(parts[1])
	verifier.Salt, errs[1] = encoding.DecodeString(parts[2])
	verifier.StoredKey, errs[2] = encoding.DecodeString(parts[3])
	verifier.ServerKey, errs[3] = encoding.DecodeString(parts[4])
	return verifier, errors.Join(errs[:]...) == nil
}

// DeriveKeys computes the keys of a password. Like PostgreSQL, it uses a password that cannot be normalized as it is.
func DeriveKeys(password string, salt []byte, iterationCount int) (Keys, error) {
	if normalized, err := precis.OpaqueString.String(password); err == nil {
		password = normalized
	}
	salted, err := pbkdf2.Key(sha256.New, password, salt, iterationCount, sha256.Size)
	if err != nil {
		return Keys{}, err
	}
	clientKey := computeHMAC(salted, "Client Key")
	storedKey := sha256.Sum256(clientKey)
	return Keys{ClientKey: clientKey, Verifier: Verifier{
		IterationCount: iterationCount, Salt: salt,
		StoredKey: storedKey[:], ServerKey: computeHMAC(salted, "Server Key"),
	}}, nil
}

// GetBindingData returns the hash of the server's certificate (RFC 5929), or nil if its algorithm defines none.
func GetBindingData(certificate *x509.Certificate) []byte {
	var algorithm crypto.Hash
	switch certificate.SignatureAlgorithm {
	case x509.SHA1WithRSA, x509.ECDSAWithSHA1, x509.SHA256WithRSA, x509.SHA256WithRSAPSS, x509.ECDSAWithSHA256:
		algorithm = crypto.SHA256
	case x509.SHA384WithRSA, x509.SHA384WithRSAPSS, x509.ECDSAWithSHA384:
		algorithm = crypto.SHA384
	case x509.SHA512WithRSA, x509.SHA512WithRSAPSS, x509.ECDSAWithSHA512:
		algorithm = crypto.SHA512
	default:
		return nil
	}
	hash := algorithm.New()
	hash.Write(certificate.Raw)
	return hash.Sum(nil)
}

func computeHMAC(key []byte, message string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(message))
	return hash.Sum(nil)
}

// readAttributes returns the values of a message's first attributes, which must have the one-letter names in order.
func readAttributes(message, names string) ([]string, error) {
	values := strings.Split(message, ",")
	if len(values) < len(names) {
		return nil, ErrMalformed
	}
	for i, name := range names {
		value, hasName := strings.CutPrefix(values[i], string(name)+"=")
		if !hasName {
			return nil, ErrMalformed
		}
		values[i] = value
	}
	return values, nil
}
