"""Opens and reads the dashboard in headless Chromium."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from cluster import wait_until


def start_browser(executable=shutil.which("chromium"), extra_flags=()):
    options = webdriver.ChromeOptions()
    options.binary_location = str(executable)
    for flag in (
        "headless", "disable-gpu", "disable-quic", "disable-background-networking", "disable-sync",
        "disable-component-update", "disable-dev-shm-usage", "no-first-run",
        "window-size=1400,1200", *extra_flags,
    ):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def open_dashboard(browser, cluster):
    browser.get(cluster.run("dashboard").stdout.strip())


def get_texts(browser, selector):
    """Reads in one step, because each refresh replaces the elements."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)",
        selector,
    )


def wait_for_text(browser, selector, *parts):
    """Returns the text of the first element that contains all of `parts`."""
    return wait_until(lambda: [
        text for text in get_texts(browser, selector) if all(part in text for part in parts)
    ])[0]
