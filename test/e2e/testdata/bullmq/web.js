const { Queue } = require('bullmq');
const Redis = require('ioredis');

// By default ioredis repeats a command that a dying Redis has stored but not answered.
const connection = new Redis(process.env.REDIS_URL, { autoResendUnfulfilledCommands: false });
const jobs = new Queue('jobs', { connection, prefix: 'own' });

require('http').createServer(async (request, response) => {
  const { name, work, delay, every } = Object.fromEntries(new URL(request.url, 'http://app').searchParams);
  if (every) await jobs.upsertJobScheduler('tick', { every: every * 1000 }, { name: 'tick', data: { work: 0 } });
  else await jobs.add(name, { work }, { delay: delay * 1000 });
  response.end();
}).listen(process.env.PORT);
