const { Worker } = require('bullmq');
const Redis = require('ioredis');
const { setTimeout } = require('timers/promises');

console.log('worker booted');
new Worker('jobs', async job => {
  console.log('began', job.name, Date.now() - job.timestamp - (job.opts.delay ?? 0));
  await setTimeout(job.data.work * 1000);
  console.log('ended', job.name);
}, { connection: new Redis(process.env.REDIS_URL, { maxRetriesPerRequest: null }), prefix: 'own' });
