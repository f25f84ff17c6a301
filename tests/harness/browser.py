"""Real Chromium, without a window."""

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver import Keys
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.processes import wait_until

FLAGS = (
    "--headless",
    "--window-size=1360,1100",
    "--no-sandbox",  # Its own does not start for root, or in most containers.
    "--disable-dev-shm-usage",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",  # So that it can reach only this host.
)


def start_dashboard(tine, *flags, **options):
    """Returns the running command, and the address that it printed."""
    running = tine.start("dashboard", *flags, **({"env": {"BROWSER": "true"}} | options))
    return running, wait_until(lambda: running.text_so_far().strip(), "the address is printed")


class Browser:
    """Leaving a `with` block ends it."""

    def __init__(self, folder, *flags):
        options = webdriver.ChromeOptions()
        for flag in (*FLAGS, f"--user-data-dir={folder}", *flags):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.driver.quit()

    def open(self, address):
        self.driver.get(address)

    def find(self, selector):
        return wait_until(lambda: self.driver.find_elements(By.CSS_SELECTOR, selector), f"the page has {selector}")[0]

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
        return self.driver.execute_script(script, selector)

    def await_text(self, selector, wanted):
        """Returns the whole text of the first such element that has `wanted` in it."""
        what = f"{selector} shows {wanted}"
        return wait_until(lambda: [text for text in self.texts(selector) if wanted in text], what)[0]

    def click(self, text):
        """Clicks the first link or button with that text, even if the page is redrawn meanwhile."""

        def clicked():
            try:
                found = self.driver.find_elements(By.XPATH, f"//*[self::a or self::button][.='{text}']")
                return found and not found[0].click()
            except StaleElementReferenceException:
                return False

        wait_until(clicked, f"{text} can be clicked")

    def enter(self, selector, text):
        """Replaces what is in that field."""
        self.find(selector).send_keys(Keys.CONTROL, "a", Keys.NULL, str(text), Keys.ENTER)

    def add_signal(self, words, name):
        """Searches a test's waveform, and waits until that has selected the signal."""
        self.enter("#wave input[type=search]", words)
        self.await_text(".signal[aria-current=true]", name)

    def signals(self):
        """Those that the waveform shows, with their values at its cursor."""
        return dict(zip(self.texts(".signal .name"), self.texts(".signal .value"), strict=True))

    def complaints(self):
        """What is new in the console: errors in scripts, failed loads, and breaches of the page's policy."""
        return [entry["message"] for entry in self.driver.get_log("browser")]
