const { setTimeout } = require('timers/promises');

import('pg-boss').then(async library => {
  const boss = new (library.PgBoss ?? library.default)(process.env.DATABASE_URL);
  boss.on('error', error => console.log('pg-boss error', error));
  await boss.start();
  await boss.createQueue('jobs');
  console.log('worker booted');
  await boss.work('jobs', async ([{ data: { name, work, due } }]) => {
    console.log('began', name, Date.now() - due);
    await setTimeout(work * 1000);
    console.log('ended', name);
  });

  require('http').createServer(async (request, response) => {
    const { name, work, delay } = Object.fromEntries(new URL(request.url, 'http://app').searchParams);
    const due = new Date(Date.now() + delay * 1000);
    if (request.url.startsWith('/add')) await boss.send('jobs', { name, work, due: +due }, { startAfter: due });
    else await boss.schedule('jobs', `${due.getUTCMinutes()} ${due.getUTCHours()} * * *`, { name, work, due: due.setUTCSeconds(0, 0) });
    response.end();
  }).listen(process.env.PORT);
});
