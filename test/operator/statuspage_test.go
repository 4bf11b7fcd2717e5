package operator

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestStatusPageInBrowser(t *testing.T) {
	chromium := findChromium(t.Skip)
	s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Shards: 8}})
	const markup = `<img src=x onerror="window.hasRun=true"></td><script>window.hasRun=true</script>`
	row := must(json.Marshal(map[string]string{"status": markup, "description": markup}))
	for index := range int64(25) {
		s.callGateway("PUT", fmt.Sprintf("/v1/rows/%d/7", math.MaxInt64-index), string(row))
	}
	s.callGateway("PUT", "/v1/rows/1/8", `{"status": "held"}`)

	b := s.startBrowser(chromium)
	b.call("Page.navigate", map[string]any{"url": s.getGatewayURL()})
	b.waitFor(`$("#sign-in")?.hidden === false && $("#dashboard").hidden`)
	b.submitText("#token", "unknown")
	b.waitFor(`$("#connection-error").textContent === "The token was refused." && $("#dashboard").hidden`)
	b.submitText("#token", s.createToken("viewer --right read"))
	b.waitFor(`$("#phase").textContent === "idle" && $$("#shards .side-total").length === 8 && $("#connection-error").hidden`)

	s.splitHalf()
	b.waitFor(`$$("#shards .side-shard").map((cell) => cell.firstChild.data).join() === "0,1,2,3" && $("#verify").textContent === "Passed"`)
	b.waitFor(`$("#copy-progress").value === 1 && $("#events").textContent.includes("cutover") && $("#lag-chart polyline").points.length > 1`)

	b.submitText(`[name=account_id]`, "seven")
	b.waitFor(`$("#search-summary").textContent.includes("not an integer")`)
	b.submitText(`[name=account_id]`, "7")
	b.waitFor(`$("#search-summary").textContent === "25 matching rows." && $("#hits").rows.length === 21`)
	b.evaluate(`$("#next-page").click()`)
	b.waitFor(`$("#hits").rows.length === 6 && $("#next-page").hidden && $("#page-position").textContent === "Rows 21 to 25"`)
	if actual := b.evaluate(`$$("#hits tr:last-child td").slice(0, 3).map((cell) => cell.textContent).join("|")`); actual != fmt.Sprintf("%d|7|%s", math.MaxInt64, markup) {
		t.Errorf("the last row shows %q", actual)
	}
	if b.evaluate(`window.hasRun === true || $$("main img, main script").length > 0 || !$("#facets").textContent.includes("<img")`) != false {
		t.Error("row text became markup")
	}

	b.evaluate(`$("#previous-page").click()`)
	b.waitFor(`$("#hits").rows.length === 21 && $("#previous-page").hidden`)

	if err := s.cluster.KillNodes(s.cluster.Config.ListNodes(config.RoleGateway)[0].Name); err != nil {
		t.Fatal(err)
	}
	b.waitFor(`$("#connection-error").textContent.includes("not current") && $("#dashboard").classList.contains("stale")`)
	b.waitFor(`$("#connection-error").textContent.includes("gateway") && !$("#cluster-detail").textContent.includes("alive")`)
	for _, url := range b.requestedURLs {
		if !strings.HasPrefix(url, s.getGatewayURL()+"/") && !strings.HasPrefix(url, "data:") {
			t.Errorf("the page requested %s", url)
		}
	}
	if len(b.scriptErrors) > 0 || len(b.requestedURLs) == 0 {
		t.Errorf("after %d requests the browser reported %v", len(b.requestedURLs), b.scriptErrors)
	}
}
