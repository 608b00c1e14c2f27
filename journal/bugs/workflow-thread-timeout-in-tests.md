# A test process exited without a result

On a loaded machine, the process of `temporal-activities.test.js` twice exited with code 1. The WebSocket transport was suspected, because it was new.

Both logs had `async hook stack has become corrupted` from a worker thread, while the test with 4,096 abandoned activities ran. Temporal's SDK ends a workflow activation
after 5 s by terminating its JavaScript, which can leave Node.js's stack of asynchronous contexts unbalanced. The plugin's headers take 0.3 s of that activation's CPU time.

The fixture's workers now have a longer `isolateExecutionTimeout`.
