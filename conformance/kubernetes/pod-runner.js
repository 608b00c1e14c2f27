import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const ENTRYPOINT = "/opt/epochstream/bin/epochstream";

/** Runs the containers of a rendered pod as processes, with its volumes in local directories. */
export class PodRunner {
  output = "";
  #child;
  #isStopped = false;

  /**
   * @param pod the name, the labels, and the loopback address that stands for the pod's own network
   * @param findVolume maps a volume's definition, or the name of its claim template, to a directory
   * @param hostsFile stands for the cluster's DNS
   */
  constructor(spec, pod, findVolume, hostsFile) {
    this.spec = spec;
    this.pod = pod;
    this.findVolume = findVolume;
    this.hostsFile = hostsFile;
    /** The exit code of the main container, or of the init container that failed. */
    this.exitCode = this.#runContainers();
  }

  async stop() {
    this.#isStopped = true;
    if (this.#child.exitCode === null && this.#child.signalCode === null) {
      process.kill(-this.#child.pid, "SIGTERM");
    }
    await this.exitCode;
  }

  /** Runs the main container's preStop hook, and resolves to its exit code. */
  async runPreStopHook() {
    const [container] = this.spec.containers;
    const [shell, option, script] = container.lifecycle.preStop.exec.command;
    // The hosts file replaces the DNS, also for this program.
    const getent = `getent() { grep " $2$" ${this.hostsFile}; }`;
    const hook = this.#spawnCommand(container, [shell, option, `${getent}\n${script}`]);
    return (await once(hook, "close"))[0];
  }

  async #runContainers() {
    for (const container of [...(this.spec.initContainers ?? []), ...this.spec.containers]) {
      const exitCode = await this.#runContainer(container);
      if (exitCode !== 0 || this.#isStopped) {
        return exitCode;
      }
    }
    return 0;
  }

  async #runContainer(container) {
    const command = [...(container.command ?? [ENTRYPOINT]), ...(container.args ?? [])];
    this.#child = this.#spawnCommand(container, command);
    return (await once(this.#child, "close"))[0];
  }

  #spawnCommand(container, command) {
    const fields = { "metadata.name": this.pod.name };
    for (const [name, value] of Object.entries(this.pod.labels ?? {})) {
      fields[`metadata.labels['${name}']`] = value;
    }
    const variables = Object.fromEntries(
      container.env.map(({ name, value, valueFrom }) => [
        name,
        this.#mapPaths(container, value ?? fields[valueFrom.fieldRef.fieldPath] ?? ""),
      ]),
    );
    const [program, ...args] = command.map((word) =>
      this.#mapPaths(container, word)
        .replace(/\$\((\w+)\)/g, (reference, name) => variables[name] ?? reference)
        .replace("--host=0.0.0.0", `--host=${this.pod.address}`),
    );
    const child = spawn(program, args, {
      detached: true,
      env: {
        PATH: process.env.PATH,
        JAVA_OPTS: `-Xmx512m -Djdk.net.hosts.file=${this.hostsFile}`,
        ...variables,
      },
    });
    for (const stream of [child.stdout, child.stderr]) {
      stream.setEncoding("utf8").on("data", (text) => (this.output += text));
    }
    return child;
  }

  /** Replaces the paths of the image and of the container's mounts. */
  #mapPaths(container, text) {
    const mounts = container.volumeMounts.filter(({ mountPath }) => mountPath !== "/tmp");
    return mounts.reduce(
      (result, { name, mountPath }) =>
        result.replaceAll(
          mountPath,
          this.findVolume(this.spec.volumes.find((volume) => volume.name === name) ?? name),
        ),
      text.replaceAll(ENTRYPOINT, join(ROOT, "bin/epochstream")),
    );
  }
}
