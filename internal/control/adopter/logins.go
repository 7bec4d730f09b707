package adopter

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"strings"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// keysFrom returns a user's keys for the old cluster, if a login is that user's or an authority's. An empty name stands for anybody.
func keysFrom(login, user string) (adoption.Keys, error) {
	given, err := tls.X509KeyPair([]byte(login), []byte(login))
	switch {
	case err != nil:
		return adoption.Keys{}, err
	case given.Leaf.IsCA:
		return sign(given, user)
	case user != "" && user != given.Leaf.Subject.CommonName:
		return adoption.Keys{}, errors.New("it is another user's")
	}
	return adoption.Keys{Cert: login, Key: login}, nil
}

// loginsFor gives zero keys to a user that it has none for.
func loginsFor(s adoption.Source, users []string) map[string]adoption.Keys {
	all := map[string]adoption.Keys{}
	for _, user := range users {
		all[user] = adoption.Keys{}
		for _, login := range s.Logins {
			if keys, err := keysFrom(login, user); err == nil {
				all[user] = keys
				break
			}
		}
	}
	return all
}

// checkLogins returns the source's, once the old cluster has taken each. It adds the peers' authority, if that signs for clients too.
func checkLogins(ctx context.Context, s adoption.Source) ([]string, error) {
	try := func(login string) error {
		keys, err := keysFrom(login, "")
		if err != nil {
			return err
		} else if !strings.HasPrefix(s.Endpoints[0], "https:") {
			return errors.New("the old cluster has no TLS")
		}
		keys.CA = s.Client.CA
		return (&oldCluster{Source: adoption.Source{Endpoints: s.Endpoints, Client: keys}}).answers(ctx)
	}
	for i, login := range s.Logins {
		if err := try(login); err != nil {
			return nil, fleet.Refuse(fleet.Invalid, "each of the logins must be a certificate that the old cluster takes, and its key. Number %d is not: %v", i+1, err)
		}
	}
	peer := s.Peer.Cert + "\n" + s.Peer.Key
	if given, err := tls.X509KeyPair([]byte(peer), []byte(peer)); err == nil && given.Leaf.IsCA && try(peer) == nil {
		return append(slices.Clip(s.Logins), peer), nil
	}
	return s.Logins, nil
}
