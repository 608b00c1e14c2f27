import { chromium } from "playwright-core";
import { expect } from "vitest";
import { requireProgram } from "./programs.js";

/** Opens `url` in a new Chromium. An uncaught exception in the page fails the test. */
export async function openPage(context, url, extraArguments = []) {
  const browser = await chromium.launch({
    executablePath: requireProgram(context, "chromium", "chromium-browser", "google-chrome"),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-first-run",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
      ...extraArguments,
    ],
  });
  const errors = [];
  context.onTestFinished(async () => {
    await browser.close();
    expect(errors).toEqual([]);
  });
  const page = await browser.newPage({ viewport: { width: 1150, height: 600 } });
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(url);
  return page;
}
