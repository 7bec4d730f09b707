package hosts

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// DefaultTokenLife and MaxTokenLife bound how long machines can join with one token.
const DefaultTokenLife, MaxTokenLife = time.Hour, 7 * 24 * time.Hour

// TokenRequest asks for a token.
type TokenRequest struct {
	Life time.Duration `json:"life"`
}

// Token is all that a newcomer needs: where the operators are, whom to trust, and a certificate with
// its key. So joining uses the same mutual TLS as every other call, and no operator remembers a token.
type Token string

const tokenPrefix = "requorum1."

type tokenParts struct {
	Operators []string  `json:"operators"`
	Key       []byte    `json:"key"`
	Moves     rpc.Moves `json:"moves,omitempty"`
	pki.Signed
}

// NewToken makes a token in the name of the person who asked for it.
func NewToken(authority *pki.Authority, operators []string, by string, life time.Duration) (Token, error) {
	return tokenParts{Operators: operators}.sign(authority, by, life)
}

func (parts tokenParts) sign(authority *pki.Authority, by string, life time.Duration) (Token, error) {
	if life <= 0 || life > MaxTokenLife {
		return "", fleet.Refuse(fleet.Invalid, "a token's life must be above zero, and at most %s", MaxTokenLife)
	}
	scratch, err := os.MkdirTemp("", "requorum-token")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	public, err := pki.Dir(scratch).PublicKey()
	if err != nil {
		return "", err
	}
	brief := *authority
	brief.Life = life
	if parts.Signed, err = brief.Sign(public, pki.Identity{Role: pki.Joining, Name: by}); err != nil {
		return "", err
	}
	if parts.Key, err = os.ReadFile(pki.Dir(scratch).Key()); err != nil {
		return "", err
	}
	text, err := json.Marshal(parts)
	return Token(tokenPrefix + base64.RawURLEncoding.EncodeToString(text)), err
}

// enrol asks each operator in turn, and returns their addresses too. own is where the caller keeps
// its credentials.
func (t Token) enrol(ctx context.Context, e Enrolment, own pki.Dir) (none Enrolled, operators []string, _ error) {
	var parts tokenParts
	// A token that was pasted may have been broken over lines.
	packed, ok := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(string(t), "\ufeff")), ""), tokenPrefix)
	text, err := base64.RawURLEncoding.DecodeString(packed)
	if !ok || err != nil || json.Unmarshal(text, &parts) != nil || len(parts.Operators) == 0 {
		return none, nil, fleet.Refuse(fleet.Invalid, "that is not a whole token, as `requorum token` prints one")
	}
	trusted, _ := os.ReadFile(own.CA()) // a new site has none
	if trusted != nil && pki.FleetIn(trusted) != pki.FleetIn(parts.CA) {
		return none, nil, fleet.Refuse(fleet.Foreign, "the directory belongs to another fleet than the token does")
	}
	scratch, err := os.MkdirTemp("", "requorum-token")
	if err != nil {
		return none, nil, err
	}
	defer os.RemoveAll(scratch)
	dir := pki.Dir(scratch)
	if err := errors.Join(os.WriteFile(dir.Key(), parts.Key, 0o600), dir.Install(parts.Signed), parts.Moves.Teach(dir), parts.Moves.Teach(own)); err != nil {
		return none, nil, err
	}
	creds, err := pki.Load(dir)
	if err != nil {
		return none, nil, fleet.Refuse(fleet.Invalid, "the token is damaged: %v", err)
	}
	if _, expiry := dir.Deadlines(); time.Now().After(expiry) {
		return none, nil, fleet.Refuse(fleet.Denied, "the token ran out at %s: get another with `requorum token`", expiry.Format(time.RFC3339))
	}
	client := rpc.NewClient(creds, pki.Operator)
	defer client.CloseIdleConnections()
	enrolled, err := AskAny(ctx, client, parts.Operators, Enrol, e)
	return enrolled, parts.Operators, err
}

// AskAny makes a call of each operator in turn, until one answers or refuses.
func AskAny[Req, Reply any](ctx context.Context, client *http.Client, operators []string, m rpc.Method[Req, Reply], req Req) (none Reply, failures error) {
	for _, operator := range operators {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		reply, err := m.Call(call, client, operator, req)
		cancel()
		if err == nil || fleet.ReasonOf(err) != "" {
			return reply, err
		}
		failures = errors.Join(failures, err)
	}
	return none, fmt.Errorf("no operator could do it:\n%w", failures)
}
