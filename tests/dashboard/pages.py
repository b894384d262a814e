"""Operations on a browser page that the dashboard's tests share."""

from playwright.async_api import expect

from mirelay.weights.snapshot import load_weights

MARKUP = '<img src="x" onerror="document.title = 1"><b>reason</b>'
VIEWPORT = {"width": 360, "height": 740}
_LIST_UNREADABLE_ELEMENTS = """elements => elements.filter((element) => {
    const style = getComputedStyle(element);
    const isClipped = style.overflowX !== "visible" && element.scrollWidth > element.clientWidth;
    return isClipped || parseFloat(style.fontSize) < 12;
}).map((element) => element.outerHTML)"""


async def check_page_width(page):
    assert await page.evaluate("document.documentElement.scrollWidth") <= VIEWPORT["width"]
    assert await page.locator("main *").evaluate_all(_LIST_UNREADABLE_ELEMENTS) == []


async def submit_search(page, query):
    await page.get_by_label("Account id").fill(query)
    await page.keyboard.press("Enter")


async def check_rows(page, section_id, expected_values):
    """Require the row of each label in `expected_values` to have that value."""
    for label, expected in expected_values.items():
        cell = page.locator(f'#{section_id} td:first-child:has-text("{label}") + td')
        await expect(cell).to_have_text(expected)


async def check_download(page, network, turn):
    """Require the page's download to be the named weights of the version of `turn`."""
    async with page.expect_download() as event:
        await page.get_by_role("link", name="Download").click()
    download = await event.value
    expected_name = f"mirelay-{network.invite.network_id[:8]}-v{turn.version}.safetensors"
    assert download.suggested_filename == expected_name
    assert load_weights(await download.path()).compute_hash() == turn.submission.weights_hash
