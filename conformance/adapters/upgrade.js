/** Upgrades the system once, when all programs have started under the release. */
export class Upgrade {
  #remainingCount;
  #startUpgrade;
  #finished;

  constructor(system, programCount) {
    this.#remainingCount = programCount;
    this.#finished = new Promise((resolve) => (this.#startUpgrade = resolve)).then(() =>
      system.upgradeProduct(),
    );
  }

  /** Each program calls it once. */
  waitForUpgrade() {
    if (--this.#remainingCount === 0) {
      this.#startUpgrade();
    }
    return this.#finished;
  }
}
