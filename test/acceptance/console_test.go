//go:build external

package acceptance

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/wire/api"
)

var picture = flag.String("picture", "", "write a PNG of the console to this `path`")

type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	require.NoError(t, err)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WSURLReadTimeout(2*time.Minute),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b browser) await(condition string, args ...any) {
	b.t.Helper()
	condition = fmt.Sprintf(condition, args...)
	// chromedp.Poll would do, but just after a navigation it can ask the page that has gone.
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition))
		require.NoError(t, err)
		require.True(t, holds)
	}, time.Minute, 50*time.Millisecond, condition)
}

func (b browser) awaitText(text string) {
	b.t.Helper()
	b.await("document.body.innerText.includes(%q)", text)
}

func (b browser) awaitCount(selector string, n int) {
	b.t.Helper()
	b.await("document.querySelectorAll(%q).length === %d", selector, n)
}

// console starts `requorum console`.
func (u user) console() (url, token string, process *os.Process) {
	cmd := exec.Command(u.binary, "console", "--dir", u.dir)
	printed := background(u.t, cmd)
	u.eventually(func(t *assert.CollectT) {
		link := regexp.MustCompile(`(http://\S+)/#token=(\w+)\n`).FindStringSubmatch(printed())
		require.NotNil(t, link)
		url, token = link[1], link[2]
	})
	return url, token, cmd.Process
}

func TestTheConsoleAgreesWithTheCommands(t *testing.T) {
	u := up(t, unmirroredShop)
	url, token, _ := u.console()
	b := newBrowser(t)
	b.do(chromedp.EmulateViewport(390, 700), chromedp.Navigate(url+"/#token="+token))
	b.awaitText("Every cluster is writable and at full size.")

	u.run("sim", "kill", "z0", "--volumes", "lose")
	u.blockedPlan()
	// The banner is still growing, which can move the link from under a click, and the plan can still change.
	u.eventually(func(t *assert.CollectT) {
		plan := report[struct {
			Options []struct{ Keeps, Loses string }
		}](t, u, "plan", "shop")
		require.Contains(t, plan.Options[1].Keeps, "up to index")
		page, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		require.NoError(t, err)
		if !strings.Contains(page, "Evidence") {
			b.do(chromedp.Click("#map a"))
		}
		require.Contains(t, page, plan.Options[1].Keeps)
		require.Contains(t, page, plan.Options[1].Loses)
	})
	b.awaitText("requorum plan shop --dir " + u.dir)
	const inView = `(card => card.getBoundingClientRect().top < innerHeight / 2 && card.scrollWidth <= card.clientWidth)(document.querySelector('#cluster'))`
	b.await(inView)
	b.do(chromedp.Evaluate[chromedp.Void](`scrollTo(0, 0); document.querySelector('#map a').click()`))
	b.await(inView)

	u.run("pause", "--fleet", "--for", "72h", "--reason", "a move")
	b.awaitText(report[api.Status](t, u, "status").Pause.Until.UTC().Format(time.DateOnly))

	u.run("sim", "kill", "z1")
	b.await(`/NO OPERATOR IS WORKING|ledger may have no quorum/.test(document.body.innerText)`)
	u.run("down")
	b.awaitText("No operator answers.")
}

func TestTheConsoleTellsOfAnIncidentThatEndedBeforeItBegan(t *testing.T) {
	u := up(t, `{rebalance: false, clusters: [{name: shop, count: 2, layout: [z0, z0, z1]}, {name: spread}]}`)
	u.run("sim", "kill", "z0")
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, make([]struct{ Ongoing bool }, 2), report[[]struct{ Ongoing bool }](t, u, "report", "shop-0", "shop-1"))
	})
	url, token, _ := u.console()
	b := newBrowser(t)
	b.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(url+"/#token="+token+"&cluster=shop-0"))
	b.await(`['shop-0', 'shop-1'].every(name => document.querySelector('#incidents').textContent.includes(name))`)
	b.await(`document.querySelector('#history td:last-child').clientWidth > 150 && (card => card.scrollWidth <= card.clientWidth)(document.querySelector('#cluster'))`)

	u.run("down")
	b.do(chromedp.Evaluate[chromedp.Void]("sessionStorage.clear()"), chromedp.Navigate("about:blank"), chromedp.Navigate(url), chromedp.SendKeys("#token", token+"\r"))
	b.awaitText("No operator answers.")
	b.await(`document.querySelector('#login').hidden`)
}

func TestTheConsoleKeepsAClusterInViewAsThePageAboveItGrows(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))
	url, token, _ := user{t, drilltest.Binary(t), bed.Dir}.console()
	b := newBrowser(t)
	b.do(chromedp.EmulateViewport(390, 700), chromedp.Navigate(url+"/#token="+token))
	b.await(`!document.querySelector('#fleet').hidden`)
	// The browser's own anchoring holds on to whatever is at the top of the screen, which need not be the cluster.
	b.do(chromedp.Evaluate[chromedp.Void](`document.body.style.overflowAnchor = 'none'; location.hash = '#cluster=shop'`))
	b.awaitText("Evidence")
	const inView = `document.querySelector('#cluster').getBoundingClientRect().top < innerHeight / 2`
	b.await(inView)
	b.do(chromedp.Evaluate[chromedp.Void](`document.querySelector('#banner').style.minHeight = '2000px'`))
	b.await(inView)
}

func TestTheConsoleShowsAZoneLossOfThousands(t *testing.T) {
	const clusters, lostQuorum, blocked, hurt = 4000, 600, 40, 1900
	bed, order := admintest.Start(t), rand.New(rand.NewPCG(1, 1)).Perm(clusters)
	name := func(i int) fleet.ClusterName { return fleet.ClusterName(fmt.Sprint("tenant-", order[i])) }
	markup := `<img src=x id=injected>`
	for i := range blocked {
		cause := []fleet.Reason{fleet.OutOfReach, fleet.OutOfReach, fleet.OutOfReach, fleet.OutOfReach, fleet.Damaged}[i%5]
		look := admintest.Blocked(name(i), cause, fleet.MachineID(fmt.Sprint("z0r3m", i%7)), fleet.MachineID(fmt.Sprintf("z0r%dm7", i%9)), "z1r2m5")
		first := fleet.Certificate{Generation: 1, At: time.Now().Add(-900 * time.Hour), Origin: fleet.Origin{Source: look.Volumes[0].Volume}, Why: "the cluster is new"}
		if i == 1 {
			first.Override = &fleet.Override{By: "kim", Reason: markup}
		}
		bed.Add(look, first)
	}
	// Of the clusters in that order, those before down have no quorum, and those before short lack voters.
	see := func(down, short int) {
		bed.See(func(view *api.Overview) {
			view.Operator, view.Operators, view.Waiting = "op1", []fleet.OperatorID{"op1", "op2"}, map[string]int{"attach": down / 2}
			view.Clusters, view.Machines = nil, admintest.Machines(14, 24)
			for i := range view.Machines {
				view.Machines[i].Silent = down > 0 && view.Machines[i].Zone == "z0"
			}
			for i := range clusters {
				row := message.Summary{Name: name(i), State: message.Healthy, Members: 3, Voters: 3, Age: 400 * time.Millisecond}
				switch {
				case i < min(down, blocked):
					row.State, row.Voters = message.Blocked, 1
				case i < down:
					row.State, row.Voters = message.Recovering, 1
				case i < short:
					row.State, row.Voters = message.Degraded, 2
				}
				view.Clusters = append(view.Clusters, row)
			}
		})
	}
	see(0, 0)
	url, token, console := user{t, drilltest.Binary(t), bed.Dir}.console()
	b := newBrowser(t)

	b.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url), chromedp.SendKeys("#token", "wrong\r"))
	b.awaitText("That is not the token")
	b.awaitCount("#map a", 0)
	b.do(chromedp.SendKeys("#token", token+"\r"))
	b.awaitCount("#map a.Healthy", clusters)

	for step := range 10 {
		down := lostQuorum - max(0, step-1)*45
		see(down, hurt-max(0, step-2)*110)
		b.awaitCount("#map a.Recovering", down-blocked)
	}
	b.awaitCount("#map a.Blocked", blocked)
	b.awaitText("zone z0 is silent (336 of 1008 machines)")
	b.await(`document.querySelector('#count-writable').innerText === '3,760' && document.querySelector('#chart path.Recovering').getBBox().height > 0`)

	b.do(chromedp.Click(fmt.Sprintf("#map a[href='#cluster=%s']", name(1))))
	b.awaitText("Override by kim: " + markup)
	b.awaitCount("#injected", 0)
	b.do(chromedp.Click(fmt.Sprintf("#map a[href='#cluster=%s']", name(0))))
	b.awaitText("requorum plan " + string(name(0)))
	b.awaitText("904@1.2")
	if *picture != "" {
		b.do(chromedp.Evaluate[chromedp.Void]("next.textContent = next.textContent.replace(/ --dir .*/, '')"))
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*picture, png, 0o644))
	}
	b.do(chromedp.SendKeys("#filter", "blocked"))
	b.awaitCount("#map a:not(.dimmed)", blocked)
	b.awaitCount("#matches a", blocked)
	b.do(chromedp.Click("#blocked summary"))
	b.await(`document.querySelector('#blocked details a').checkVisibility()`)
	b.do(chromedp.Evaluate[chromedp.Void]("document.querySelector('#filter').value = ''"), chromedp.SendKeys("#filter", "tenant-20\r"))
	b.await(`document.querySelector('#matches a').innerText === 'tenant-20' && location.hash === '#cluster=tenant-20'`)

	b.do(chromedp.Evaluate[chromedp.Void]("sessionStorage.clear()"), chromedp.Navigate("about:blank"), chromedp.Navigate(url+"/#token="+token+"&cluster="+string(name(0))))
	b.awaitCount("#map a", clusters)
	b.await("location.hash === %q", "#cluster="+name(0))
	b.awaitText("904@1.2")

	require.NoError(t, console.Kill())
	b.awaitText("anything below is out of date")
	b.awaitText("has stopped, or is out of reach")
}
