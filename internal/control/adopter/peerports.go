package adopter

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/oldetcd"
)

// stragglers is how long the other old members are waited for, once one has answered.
const stragglers = 100 * time.Millisecond

// peerPorts is how this operator and the old members' peer ports reach each other.
type peerPorts struct {
	oldID uint64
	// host is the operator's address on the way to them.
	host   string
	secure bool
	keys   adoption.Keys
	config *tls.Config
	client *http.Client
}

func newPeerPorts(ctx context.Context, r adoption.Record) (*peerPorts, error) {
	first, err := url.Parse(r.OldPeers[0])
	if err != nil {
		return nil, err
	}
	ip, err := routeTo(ctx, r.OldPeers)
	if err != nil {
		return nil, fleet.Refuse(fleet.OutOfReach, "there is no route to the old cluster's peer port: %v", err)
	}
	p := &peerPorts{oldID: r.OldID, host: ip.String(), secure: first.Scheme == "https"}
	if p.secure {
		peer, client := r.Source.Peer, r.Source.Client
		p.keys, err = certify(adoption.Keys{CA: cmp.Or(peer.CA, client.CA), Cert: cmp.Or(peer.Cert, client.Cert), Key: cmp.Or(peer.Key, client.Key)}, ip)
		if err != nil {
			return nil, err
		}
	}
	p.config, err = oldetcd.TLS(p.keys)
	p.client = &http.Client{Transport: &http.Transport{TLSClientConfig: p.config}, Timeout: callTimeout}
	return p, err
}

// routeTo returns this host's address on the way to the first of the peers that has a route. A dead one's name may be gone,
// or its look-up may hang, so all are looked up at once.
func routeTo(ctx context.Context, peers []string) (net.IP, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ips, failures := make([]net.IP, len(peers)), make([]error, len(peers))
	var looking sync.WaitGroup
	for i, peer := range peers {
		looking.Go(func() {
			if ips[i], failures[i] = localAddressFor(ctx, peer); failures[i] == nil {
				time.AfterFunc(stragglers, cancel)
			}
		})
	}
	looking.Wait()
	if i := slices.Index(failures, nil); i >= 0 {
		return ips[i], nil
	}
	return nil, failures[0]
}

func localAddressFor(ctx context.Context, peer string) (net.IP, error) {
	u, err := url.Parse(peer)
	if err != nil {
		return nil, err
	}
	route, err := new(net.Dialer).DialContext(ctx, "udp", u.Host) // which sends nothing
	if err != nil {
		return nil, err
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).IP, nil
}

// certify returns keys for a peer at an address: those that it is given, or new ones if those are an authority's.
func certify(k adoption.Keys, ip net.IP) (adoption.Keys, error) {
	given, err := tls.X509KeyPair([]byte(k.Cert), []byte(k.Key))
	if err != nil {
		return k, fleet.Refuse(fleet.Invalid, "the old cluster's peer ports have TLS, so it takes a peer certificate and its key: %v", err)
	}
	wrongHost := given.Leaf.VerifyHostname(ip.String())
	if wrongHost == nil {
		return k, nil
	} else if !given.Leaf.IsCA {
		return k, fleet.Refuse(fleet.Invalid, "the peer certificate must name every operator's address, or be the old authority's own: %v", wrongHost)
	}
	signed, err := sign(given, "requorum-seat", ip)
	signed.CA = k.CA
	return signed, err
}

// sign returns new keys for a name, by an authority. They hold nothing of its own key.
func sign(given tls.Certificate, name string, ips ...net.IP) (k adoption.Keys, _ error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return k, err
	}
	cert, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IPAddresses: ips, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, given.Leaf, key.Public(), given.PrivateKey)
	if err != nil {
		return k, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	for _, link := range append([][]byte{cert}, given.Certificate...) {
		k.Cert += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: link}))
	}
	k.Key = string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}))
	return k, err
}

// listen opens a port for one seat, and returns its URL.
func (p *peerPorts) listen() (net.Listener, string, error) {
	l, err := net.Listen("tcp", net.JoinHostPort(p.host, "0"))
	if err != nil {
		return nil, "", err
	} else if !p.secure {
		return l, "http://" + l.Addr().String(), nil
	}
	config := p.config.Clone()
	config.ClientCAs, config.ClientAuth = config.RootCAs, tls.RequireAndVerifyClientCert
	return tls.NewListener(l, config), "https://" + l.Addr().String(), nil
}

// view returns the membership that one member has applied. That needs neither a quorum nor a login.
func (p *peerPorts) view(ctx context.Context, peer string) (listed []adoption.Member, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peer+"/members", nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if id := response.Header.Get("X-Etcd-Cluster-ID"); id != hexadecimal(p.oldID) {
		return nil, fmt.Errorf("%s is no peer port of the cluster %x", peer, p.oldID)
	}
	var members []membership.Member
	if err := json.NewDecoder(response.Body).Decode(&members); err != nil {
		return nil, err
	}
	for _, m := range members {
		listed = append(listed, adoption.Member{ID: fleet.MemberID(m.ID), Name: m.Name, Learner: m.IsLearner, Peers: m.PeerURLs, Clients: m.ClientURLs})
	}
	return checkListed(listed)
}

// widestView returns the one in which the most seats vote. While the old cluster has no quorum, it may be waiting for those.
func (p *peerPorts) widestView(ctx context.Context, r adoption.Record) (widest adoption.Membership) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	views := make(chan adoption.Membership, len(r.OldPeers))
	for _, peer := range r.OldPeers {
		go func() {
			listed, _ := p.view(ctx, peer) // one that is silent has none
			views <- r.Split(listed)
		}()
	}
	for range r.OldPeers {
		if view := <-views; len(view.Real) > 0 && widthOf(r, view) >= widthOf(r, widest) {
			widest = view
			time.AfterFunc(stragglers, cancel)
		}
	}
	return widest
}

func widthOf(r adoption.Record, view adoption.Membership) int {
	return view.Votes() + len(r.Forgotten(view.Real))
}
