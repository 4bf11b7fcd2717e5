package scram

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"strconv"
	"strings"
)

// Client is the client's side of one exchange.
type Client struct {
	// Keys is used if it has a ClientKey, and otherwise Password.
	Keys     Keys
	Password string
	// BindingData is nil without TLS.
	BindingData []byte

	nonce, binding, expectedFinal string
}

// Start chooses one of the server's mechanisms, and returns the first message.
func (c *Client) Start(mechanisms []string) (mechanism, clientFirst string) {
	mechanism, header, bindingData := Mechanism, "n,,", []byte(nil)
	switch {
	case c.BindingData == nil:
	case slices.Contains(mechanisms, MechanismWithBinding):
		mechanism, header, bindingData = MechanismWithBinding, bindingHeader, c.BindingData
	default:
		header = "y,,"
	}
	c.nonce, c.binding = rand.Text(), encoding.EncodeToString(append([]byte(header), bindingData...))
	return mechanism, header + "n=,r=" + c.nonce
}

// Continue answers the server's first message with the proof.
func (c *Client) Continue(serverFirst string) (clientFinal string, err error) {
	values, err := readAttributes(serverFirst, "rsi")
	if err != nil || c.nonce == "" || !strings.HasPrefix(values[0], c.nonce) {
		return "", ErrMalformed
	}
	salt, saltErr := encoding.DecodeString(values[1])
	iterationCount, countErr := strconv.Atoi(values[2])
	if saltErr != nil || countErr != nil {
		return "", ErrMalformed
	}
	keys := c.Keys
	if keys.ClientKey == nil {
		keys, err = DeriveKeys(c.Password, salt, iterationCount)
		if err != nil {
			return "", err
		}
	}
	withoutProof := "c=" + c.binding + ",r=" + values[0]
	transcript := "n=,r=" + c.nonce + "," + serverFirst + "," + withoutProof
	proof := computeHMAC(keys.StoredKey, transcript)
	subtle.XORBytes(proof, proof, keys.ClientKey)
	c.expectedFinal = "v=" + encoding.EncodeToString(computeHMAC(keys.ServerKey, transcript))
	return withoutProof + ",p=" + encoding.EncodeToString(proof), nil
}

// Finish checks that the server has the verifier.
func (c *Client) Finish(serverFinal string) error {
	if c.expectedFinal == "" || !hmac.Equal([]byte(serverFinal), []byte(c.expectedFinal)) {
		return ErrWrongProof
	}
	return nil
}
