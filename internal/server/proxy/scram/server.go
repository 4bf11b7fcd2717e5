package scram

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"strings"
)

// Server is the server's side of one exchange.
type Server struct {
	Verifier Verifier
	// BindingData is nil if the server cannot offer channel binding.
	BindingData []byte

	nonce, expectedBinding, transcript string
}

// NewMockVerifier returns a verifier that no password matches, so that a login does not reveal which roles exist.
// Its salt is the same for the same secret and user.
func NewMockVerifier(secret []byte, user string) Verifier {
	return Verifier{IterationCount: 4096, Salt: computeHMAC(secret, user)[:16]}
}

// ListMechanisms returns what the server offers.
func (s *Server) ListMechanisms() []string {
	if s.BindingData == nil {
		return []string{Mechanism}
	}
	return []string{MechanismWithBinding, Mechanism}
}

// Start answers the client's first message.
func (s *Server) Start(mechanism, clientFirst string) (serverFirst string, err error) {
	header, bindingData := "n,,", []byte(nil)
	switch {
	case mechanism == MechanismWithBinding && s.BindingData != nil:
		header, bindingData = bindingHeader, s.BindingData
	case mechanism != Mechanism:
		return "", ErrMalformed
	case s.BindingData == nil && strings.HasPrefix(clientFirst, "y,,"):
		// If the server has offered binding, this flag shows that the offer was removed in transit.
		header = "y,,"
	}
	bare, hasHeader := strings.CutPrefix(clientFirst, header)
	values, err := readAttributes(bare, "nr")
	if err != nil || !hasHeader {
		return "", ErrMalformed
	}
	s.nonce = values[1] + rand.Text()
	s.expectedBinding = encoding.EncodeToString(append([]byte(header), bindingData...))
	serverFirst = fmt.Sprintf("r=%s,s=%s,i=%d",
		s.nonce, encoding.EncodeToString(s.Verifier.Salt), s.Verifier.IterationCount)
	s.transcript = bare + "," + serverFirst + ","
	return serverFirst, nil
}

// Finish checks the client's proof, and recovers its keys.
func (s *Server) Finish(clientFinal string) (serverFinal string, keys Keys, err error) {
	withoutProof, encodedProof, _ := strings.Cut(clientFinal, ",p=")
	values, err := readAttributes(withoutProof, "cr")
	if err != nil || values[0] != s.expectedBinding || values[1] != s.nonce {
		return "", Keys{}, ErrMalformed
	}
	clientKey, err := encoding.DecodeString(encodedProof)
	if err != nil || len(clientKey) != sha256.Size {
		return "", Keys{}, ErrMalformed
	}
	transcript := s.transcript + withoutProof
	subtle.XORBytes(clientKey, clientKey, computeHMAC(s.Verifier.StoredKey, transcript))
	storedKey := sha256.Sum256(clientKey)
	if !hmac.Equal(storedKey[:], s.Verifier.StoredKey) {
		return "", Keys{}, ErrWrongProof
	}
	signature := computeHMAC(s.Verifier.ServerKey, transcript)
	return "v=" + encoding.EncodeToString(signature), Keys{Verifier: s.Verifier, ClientKey: clientKey}, nil
}
